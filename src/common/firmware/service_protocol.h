// The messages on a controller's firmware connection to the enclosure. A controller opens one only
// if the enclosure's heartbeat replies have a ServiceReport with an image ID.
#pragma once

#include <cstdint>

#include "common/base/bytes.h"

namespace dyad::upgrade {

// The enclosure answers each upload message with an upload_reply.
enum ServiceMessageType : uint16_t {
  directive_message = 1,  // A wire::BootDirective. The next reports show whether it was stored.
  upload_chunk = 2,       // The image's next bytes.
  upload_end = 3,         // Empty. Its reply follows the attempt to store the image.
  upload_reply = 4,       // Empty.
};

// The window bounds the work of one iteration of a control reactor, in every transfer of an image.
constexpr uint32_t image_chunk_bytes = 64 * kib;
constexpr uint32_t image_window_chunks = 4;

}  // namespace dyad::upgrade
