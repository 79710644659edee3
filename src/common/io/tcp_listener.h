#pragma once

#include "common/io/event_loop.h"

namespace dyad {

// Implements Reactor::listen.
StatusOr<std::unique_ptr<Listener>> create_tcp_listener(
    EventLoop& loop, const Endpoint& endpoint, Callback<void(std::unique_ptr<Socket>)> on_accept);

}  // namespace dyad
