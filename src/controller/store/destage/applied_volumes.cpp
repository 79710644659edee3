#include "controller/store/destage/applied_volumes.h"

#include "controller/store/map_format/map_records.h"

namespace dyad {

std::string encode_volumes_section(const VolumesSection& contents) {
  AppliedVolumesHeader header{.volume_count = static_cast<uint32_t>(contents.volumes.size()),
                              .lost_version_id = contents.lost_version_id};
  std::string records;
  for (const auto& [volume_id, volume] : contents.volumes) {
    records.append(view_text(view_struct(volume)));
  }
  for (const auto& [family_id, chains] : contents.chains) {
    header.chain_count += chains.size();
    records.append(view_text(std::as_bytes(std::span(chains))));
  }
  return std::string(view_text(view_struct(header))) + records;
}

StatusOr<VolumesSection> decode_volumes_section(Bytes section) {
  if (section.empty()) {
    return VolumesSection();
  }
  const size_t section_bytes = section.size();
  const auto header = take_struct<AppliedVolumesHeader>(section);
  if (!header ||
      section_bytes != get_volumes_section_bytes(header->volume_count, header->chain_count)) {
    return make_input_error("the root's list of volumes has an invalid size of {} bytes",
                            section_bytes);
  }
  if (header->version != AppliedVolumesHeader::current_version) {
    return make_input_error("the root's list of volumes has the unknown version={}",
                            header->version);
  }
  VolumesSection contents{.lost_version_id = header->lost_version_id};
  AppliedVolumes& volumes = contents.volumes;
  while (volumes.size() < header->volume_count) {
    const AppliedVolume volume = take_struct<AppliedVolume>(section).value();
    if (!is_valid_key({0, volume.family_id, volume.version_id}, 1) ||
        (!volumes.empty() && volume.volume_id <= volumes.rbegin()->first)) {
      return make_input_error("the root's list of volumes has an invalid entry for volume_id={}",
                              volume.volume_id);
    }
    volumes.emplace_hint(volumes.end(), volume.volume_id, volume);
  }
  while (const auto chain = take_struct<VersionChain>(section)) {
    if (!contents.chains.empty() && chain->family_id < contents.chains.rbegin()->first) {
      return make_input_error("the root's versions of family_id={} are out of order",
                              chain->family_id);
    }
    contents.chains[chain->family_id].push_back(*chain);
  }
  for (const auto& [family_id, chains] : contents.chains) {
    if (!VersionTree::is_well_formed(chains)) {
      return make_input_error("the root's versions of family_id={} are not a tree", family_id);
    }
  }
  return contents;
}

Status check_applied_volumes(Bytes section, std::span<const VolumeCheckpoint> checkpoints) {
  ASSIGN_OR_RETURN(const VolumesSection contents, decode_volumes_section(section));
  const AppliedVolumes& volumes = contents.volumes;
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
