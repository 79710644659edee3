// Carries Protocol Buffers messages as the bodies of channel messages.
#pragma once

#include <climits>

#include "common/link/channel.h"

namespace dyad {

template <typename Message>
void send_protobuf(Channel& channel, uint16_t type, const Message& message) {
  channel.send_message(type, view_bytes(message.SerializeAsString()));
}

template <typename Message>
StatusOr<Message> parse_protobuf(Bytes body) {
  Message message;
  if (body.size() > INT_MAX ||
      !message.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return make_input_error("malformed {} message of {} bytes", message.GetTypeName(), body.size());
  }
  return message;
}

}  // namespace dyad
