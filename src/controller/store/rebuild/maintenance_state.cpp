#include "controller/store/rebuild/maintenance_state.h"

namespace dyad {
namespace {

struct MaintenanceHeader {
  static constexpr uint32_t current_version = 1;

  uint32_t version = current_version;
  uint32_t volume_count = 0;
  ScrubCursor scrub;
  uint64_t reserved = 0;
};
static_assert(sizeof(MaintenanceHeader) == 48 && WireStruct<MaintenanceHeader>);
static_assert(sizeof(VolumeLosses) == 8 && WireStruct<VolumeLosses>);

}  // namespace

std::string encode_maintenance_section(const MaintenanceSection& section) {
  const MaintenanceHeader header{.volume_count = static_cast<uint32_t>(section.losses.size()),
                                 .scrub = section.scrub};
  std::string output(view_text(view_struct(header)));
  for (const auto& [volume_id, losses] : section.losses) {
    output.append(view_text(view_struct(losses)));
  }
  return output;
}

StatusOr<MaintenanceSection> decode_maintenance_section(Bytes input) {
  if (input.empty()) {
    return MaintenanceSection();
  }
  const size_t input_bytes = input.size();
  const std::optional<MaintenanceHeader> header = take_struct<MaintenanceHeader>(input);
  if (!header || header->version != MaintenanceHeader::current_version ||
      input.size() != header->volume_count * sizeof(VolumeLosses)) {
    return make_input_error("the root's maintenance section of {} bytes has an invalid header",
                            input_bytes);
  }
  MaintenanceSection section{.scrub = header->scrub};
  while (const std::optional<VolumeLosses> losses = take_struct<VolumeLosses>(input)) {
    if (losses->may_have_lost_blocks > 1 || losses->may_lack_journal_tail > 1 ||
        (!section.losses.empty() && losses->volume_id <= section.losses.rbegin()->first)) {
      return make_input_error(
          "the root's maintenance section has an invalid entry for volume_id={}",
          losses->volume_id);
    }
    section.losses[losses->volume_id] = *losses;
  }
  return section;
}

Status MaintenanceState::open() {
  ASSIGN_OR_RETURN(section_, decode_maintenance_section(
                                 view_bytes(root_.get_section(RootSection::maintenance))));
  return {};
}

void MaintenanceState::set_scrub_cursor(const ScrubCursor& cursor) {
  section_.scrub = cursor;
  publish_section();
}

VolumeLosses MaintenanceState::get_losses(VolumeId volume_id) const {
  const auto entry = section_.losses.find(volume_id);
  return entry != section_.losses.end() ? entry->second : VolumeLosses{.volume_id = volume_id};
}

void MaintenanceState::set_losses(const VolumeLosses& losses) {
  if (losses != get_losses(losses.volume_id)) {
    section_.losses[losses.volume_id] = losses;
    publish_section();
    context_.condition.notify();
  }
}

void MaintenanceState::publish_section() {
  std::erase_if(section_.losses, [this](const auto& entry) {
    return entry.second == VolumeLosses{.volume_id = entry.first} ||
           context_.assignment.versions.find_volume(entry.first) == nullptr;
  });
  // The root's list of volumes is full first, so the newest volumes have no data yet.
  const size_t max_volume_count =
      (root_.get_max_section_bytes(RootSection::maintenance) - sizeof(MaintenanceHeader)) /
      sizeof(VolumeLosses);
  while (section_.losses.size() > max_volume_count) {
    section_.losses.erase(std::prev(section_.losses.end()));
  }
  root_.publish_section(RootSection::maintenance, encode_maintenance_section(section_));
}

}  // namespace dyad
