// The protocol by which a controller fetches an image from its partner. A spare with any firmware
// depends on it, so it has one version for all time.
#pragma once

#include "common/firmware/service_protocol.h"
#include "common/link/channel.h"

namespace dyad::upgrade {

// After one open_request, the client sends chunk requests, with at most image_window_chunks
// unanswered. The server answers each with the image's next image_chunk_bytes, or what remains.
enum ImageMessageType : uint16_t {
  open_request = 1,   // The image ID.
  open_reply = 2,     // The image's size as a uint64_t, or 0 if it is unavailable.
  chunk_request = 3,  // Empty.
  chunk_reply = 4,
};

inline ChannelOptions make_image_channel_options(Slot local_slot, const ArraySecret& secret) {
  return {.service = LinkService::image,
          .secret = secret,
          .versions = {.min = 1, .max = 1},
          .identity = {.slot = local_slot},
          .max_body_bytes = image_chunk_bytes};
}

}  // namespace dyad::upgrade
