// The user-space half of simulated TCP: sockets, buffered streams and listeners.
#pragma once

#include "sim/runtime/simulated_reactor.h"

namespace dyad::sim {

std::unique_ptr<Socket> create_client_socket(Process& process, const Endpoint& endpoint);

std::unique_ptr<Stream> create_stream(SimulatedReactor& reactor, std::unique_ptr<Socket> socket,
                                      StreamHandler& handler);

StatusOr<std::unique_ptr<Listener>> create_listener(
    SimulatedReactor& reactor, const Endpoint& endpoint,
    Callback<void(std::unique_ptr<Socket>)> on_accept);

}  // namespace dyad::sim
