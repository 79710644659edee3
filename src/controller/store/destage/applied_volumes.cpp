#include "controller/store/destage/applied_volumes.h"

#include "controller/store/map_format/map_records.h"

namespace dyad {

std::string encode_applied_volumes(const AppliedVolumes& volumes) {
  const AppliedVolumesHeader header{.volume_count = static_cast<uint32_t>(volumes.size())};
  std::string section(view_text(view_struct(header)));
  for (const auto& [volume_id, volume] : volumes) {
    section.append(view_text(view_struct(volume)));
  }
  return section;
}

StatusOr<AppliedVolumes> decode_applied_volumes(Bytes section) {
  AppliedVolumes volumes;
  if (section.empty()) {
    return volumes;
  }
  const size_t section_bytes = section.size();
  const auto header = take_struct<AppliedVolumesHeader>(section);
  if (!header || section_bytes != get_applied_volumes_bytes(header->volume_count)) {
    return make_input_error("the root's list of volumes has an invalid size of {} bytes",
                            section_bytes);
  }
  if (header->version != AppliedVolumesHeader::current_version) {
    return make_input_error("the root's list of volumes has the unknown version={}",
                            header->version);
  }
  while (const auto volume = take_struct<AppliedVolume>(section)) {
    if (!is_valid_key({0, volume->family_id, volume->version_id}, 1) ||
        (!volumes.empty() && volume->volume_id <= volumes.rbegin()->first)) {
      return make_input_error("the root's list of volumes has an invalid entry for volume_id={}",
                              volume->volume_id);
    }
    volumes.emplace_hint(volumes.end(), volume->volume_id, *volume);
  }
  return volumes;
}

Status check_applied_volumes(Bytes section, std::span<const VolumeCheckpoint> checkpoints) {
  ASSIGN_OR_RETURN(const AppliedVolumes volumes, decode_applied_volumes(section));
  for (const VolumeCheckpoint& checkpoint : checkpoints) {
    const auto entry = volumes.find(checkpoint.volume_id);
    const AppliedVolume applied = entry != volumes.end() ? entry->second : AppliedVolume();
    if (applied.lsn < checkpoint.lsn || applied.epoch < checkpoint.epoch) {
      return make_input_error(
          "volume_id={} has applied_lsn={} of epoch={}, before its checkpoint_lsn={} of epoch={}",
          checkpoint.volume_id, applied.lsn, applied.epoch, checkpoint.lsn, checkpoint.epoch);
    }
  }
  return {};
}

}  // namespace dyad
