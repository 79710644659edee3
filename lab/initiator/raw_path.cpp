#include "lab/initiator/raw_path.h"

namespace dyad::host {

Task<> RawPath::use_controller() {
  constexpr uint16_t io_entry_count = 8;
  request_event();
  co_await run_admin_command({.opcode = static_cast<uint8_t>(nvme::AdminOpcode::keep_alive)});
  co_await connect_queue(io_entry_count);
  is_live_ = true;
}

void RawPath::request_event() {
  get_queue(0).submit_command(
      {.opcode = static_cast<uint8_t>(nvme::AdminOpcode::async_event_request)}, {}, false,
      [this](const nvme::Completion&) { request_event(); });
}

}  // namespace dyad::host
