#pragma once

#include <memory>

#include "common/firmware/firmware_platform.h"
#include "common/link/channel_acceptor.h"

namespace dyad::upgrade {

// Serves stored images to the partner. A new transfer replaces the previous one.
class ImageServer {
 public:
  ImageServer(Reactor& reactor, FirmwarePlatform& platform, ChannelOptions options);
  ~ImageServer();

  // Does nothing once it has succeeded.
  Status start_listening(const std::string& address);

 private:
  class Session;

  Reactor& reactor_;
  FirmwarePlatform& platform_;
  ChannelOptions options_;
  std::unique_ptr<ChannelAcceptor> acceptor_;
  std::shared_ptr<Session> session_;
};

}  // namespace dyad::upgrade
