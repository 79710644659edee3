#pragma once

#include "common/io/loop_context.h"
#include "common/io/tcp_socket.h"

namespace dyad {

// Returns the Stream of real event loops. `socket` may still be connecting, or have failed.
std::unique_ptr<Stream> create_tcp_stream(LoopContext& context, std::unique_ptr<TcpSocket> socket,
                                          StreamHandler& handler);

}  // namespace dyad
