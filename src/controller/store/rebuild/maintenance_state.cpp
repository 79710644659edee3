#include "controller/store/rebuild/maintenance_state.h"

namespace dyad {
namespace {

struct MaintenanceHeader {
  static constexpr uint32_t current_version = 1;

  uint32_t version = current_version;
  uint32_t family_count = 0;
  ScrubCursor scrub;
  uint64_t reserved = 0;
};
static_assert(sizeof(MaintenanceHeader) == 48 && WireStruct<MaintenanceHeader>);
static_assert(sizeof(FamilyLosses) == 8 && WireStruct<FamilyLosses>);

}  // namespace

std::string encode_maintenance_section(const MaintenanceSection& section) {
  const MaintenanceHeader header{.family_count = static_cast<uint32_t>(section.losses.size()),
                                 .scrub = section.scrub};
  std::string output(view_text(view_struct(header)));
  for (const auto& [family_id, losses] : section.losses) {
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
      input.size() != header->family_count * sizeof(FamilyLosses)) {
    return make_input_error("the root's maintenance section of {} bytes has an invalid header",
                            input_bytes);
  }
  MaintenanceSection section{.scrub = header->scrub};
  while (const std::optional<FamilyLosses> losses = take_struct<FamilyLosses>(input)) {
    if (losses->may_have_lost_blocks > 1 || losses->may_lack_journal_tail > 1 ||
        (!section.losses.empty() && losses->family_id <= section.losses.rbegin()->first)) {
      return make_input_error(
          "the root's maintenance section has an invalid entry for family_id={}",
          losses->family_id);
    }
    section.losses[losses->family_id] = *losses;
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

FamilyLosses MaintenanceState::get_losses(FamilyId family_id) const {
  const auto entry = section_.losses.find(family_id);
  return entry != section_.losses.end() ? entry->second : FamilyLosses{.family_id = family_id};
}

void MaintenanceState::set_losses(const FamilyLosses& losses) {
  if (losses != get_losses(losses.family_id)) {
    section_.losses[losses.family_id] = losses;
    publish_section();
    context_.condition.notify();
  }
}

void MaintenanceState::publish_section() {
  std::erase_if(section_.losses, [this](const auto& entry) {
    return entry.second == FamilyLosses{.family_id = entry.first} ||
           !std::ranges::binary_search(context_.assignment.family_ids, entry.first);
  });
  // The root's list of volumes is full first, so the newest families have no data yet.
  const size_t max_family_count =
      (root_.get_max_section_bytes(RootSection::maintenance) - sizeof(MaintenanceHeader)) /
      sizeof(FamilyLosses);
  while (section_.losses.size() > max_family_count) {
    section_.losses.erase(std::prev(section_.losses.end()));
  }
  root_.publish_section(RootSection::maintenance, encode_maintenance_section(section_));
}

}  // namespace dyad
