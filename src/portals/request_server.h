#pragma once

#include "common/firmware/service_agent.h"
#include "common/io/event_loop.h"
#include "portals/address_manager.h"

namespace dyad::portals {

// Answers the requests of one controller at a time.
class RequestServer {
 public:
  RequestServer(EventLoop& loop, std::vector<FileDescriptor> listeners, AddressManager& manager,
                upgrade::ServiceAgent& agent);

 private:
  void accept_connection(const FileDescriptor& listener);
  Status answer_request();

  EventLoop& loop_;
  AddressManager& manager_;
  upgrade::ServiceAgent& agent_;
  std::vector<FileDescriptor> listeners_;
  std::vector<std::unique_ptr<DescriptorWatch>> listener_watches_;
  FileDescriptor connection_;
  std::unique_ptr<DescriptorWatch> connection_watch_;
};

}  // namespace dyad::portals
