#pragma once

#include "common/io/event_loop.h"
#include "portals/address_manager.h"

namespace dyad::portals {

// Answers the requests of one controller at a time.
class RequestServer {
 public:
  RequestServer(EventLoop& loop, FileDescriptor listener, AddressManager& manager);

 private:
  void accept_connection();
  Status answer_request();

  EventLoop& loop_;
  AddressManager& manager_;
  FileDescriptor listener_;
  std::unique_ptr<DescriptorWatch> listener_watch_;
  FileDescriptor connection_;
  std::unique_ptr<DescriptorWatch> connection_watch_;
};

}  // namespace dyad::portals
