#include "enclosure/server/write_audit.h"

namespace dyad::enclosure {

std::string format_writer(const VolumeWriter& writer) {
  return fmt::format("volume={} epoch={} slot={} boot={:016x}", writer.volume_id, writer.epoch,
                     to_string(writer.slot), writer.boot_id);
}

Status SingleWriterChecker::check_write(const VolumeWriter& writer) {
  VolumeWriter& last_writer = last_writers_.try_emplace(writer.volume_id, writer).first->second;
  if (writer != last_writer && writer.epoch <= last_writer.epoch) {
    return make_error(StatusCode::kDataLoss, "single-writer violation: {} wrote after {}",
                      format_writer(writer), format_writer(last_writer));
  }
  last_writer = writer;
  return {};
}

}  // namespace dyad::enclosure
