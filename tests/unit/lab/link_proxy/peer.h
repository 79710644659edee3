#pragma once

#include "common/io/stream.h"

namespace dyad::link_proxy {

// One end of a proxied connection.
struct Peer final : StreamHandler {
  size_t on_receive(Bytes input) override {
    received.append(view_text(input));
    return input.size();
  }
  void on_close(const Status&) override { is_closed = true; }

  std::unique_ptr<Stream> stream;
  std::string received;
  bool is_closed = false;
};

}  // namespace dyad::link_proxy
