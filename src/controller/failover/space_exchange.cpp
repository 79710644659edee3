#include "controller/failover/space_exchange.h"

#include <ranges>

namespace dyad {
namespace {

// Of families, volumes and versions. That is about 16 KiB, and 65,536 versions in 6 s.
constexpr size_t max_reported_usage_count = 1024;

auto find_version_after(const FamilyUsage& family, VersionId version_id) {
  return std::ranges::upper_bound(family.versions, version_id, {}, &VersionUsage::version_id);
}

void encode_family_usage(const FamilyUsage& family, std::span<const VersionUsage> versions,
                         wire::FamilyUsageReport& report) {
  report.set_family_id(family.family_id);
  report.set_stored_bytes(family.stored_bytes);
  report.set_snapshot_bytes(family.snapshot_bytes);
  for (const VolumeUsage& volume : family.volumes) {
    wire::FamilyUsageReport::Volume& added = *report.add_volumes();
    added.set_id(volume.volume_id);
    added.set_referenced_bytes(volume.referenced_bytes);
  }
  for (const VersionUsage& version : versions) {
    wire::FamilyUsageReport::Version& added = *report.add_versions();
    added.set_id(version.version_id);
    added.set_referenced_bytes(version.referenced_bytes);
    added.set_used_bytes(version.used_bytes);
  }
}

// The versions outside the report's range are those of `known`.
FamilyUsage decode_family_usage(const wire::FamilyUsageReport& report, const FamilyUsage& known) {
  FamilyUsage family{
      .family_id = report.family_id(),
      .stored_bytes = report.stored_bytes(),
      .snapshot_bytes = report.snapshot_bytes(),
      .versions = {known.versions.begin(), find_version_after(known, report.after_version_id())}};
  for (const wire::FamilyUsageReport::Volume& volume : report.volumes()) {
    family.volumes.push_back({volume.id(), volume.referenced_bytes()});
  }
  VersionId last_version_id = report.after_version_id();
  for (const wire::FamilyUsageReport::Version& version : report.versions()) {
    if (version.id() > last_version_id) {
      last_version_id = version.id();
      family.versions.push_back({version.id(), version.referenced_bytes(), version.used_bytes()});
    }
  }
  if (report.has_more_versions()) {
    family.versions.insert(family.versions.end(), find_version_after(known, last_version_id),
                           known.versions.end());
  }
  return family;
}

void add_partner_families(const wire::StoreReport& report, SpaceTable::Families& families) {
  static const FamilyUsage unknown_family;
  for (const wire::FamilyUsageReport& reported : report.families()) {
    std::shared_ptr<const FamilyUsage>& known = families[reported.family_id()];
    FamilyUsage family = decode_family_usage(reported, known != nullptr ? *known : unknown_family);
    if (known == nullptr || *known != family) {
      known = std::make_shared<const FamilyUsage>(std::move(family));
    }
  }
}

}  // namespace

void SpaceExchange::update_table(const wire::StoreConfig& store,
                                 std::span<const PartitionProgress> partitions,
                                 const wire::ControllerReport* partner_report, TimePoint now) {
  SpaceTable::Families families = table_->get_families();
  if (partner_report != nullptr) {
    add_partner_families(partner_report->store(), families);
  }
  local_families_.clear();
  for (const PartitionProgress& partition : partitions) {
    if (partition.usage == nullptr) {
      continue;
    }
    for (const FamilyUsage& family : *partition.usage) {
      families[family.family_id] = local_families_[family.family_id] = {partition.usage, &family};
    }
  }
  absl::erase_if(families, [&](const auto& family) {
    return !std::ranges::binary_search(store.families(), family.first, {}, &wire::FamilyConfig::id);
  });
  if (families != table_->get_families()) {
    table_ = std::make_shared<const SpaceTable>(std::move(families));
  }
  if (std::ssize(table_->get_families()) == store.families_size()) {
    growth_.add_sample(now, table_->get_stored_bytes());
  }
}

void SpaceExchange::add_next_families(wire::ControllerReport& report) {
  size_t usage_count = 0;
  const auto [first_family_id, after_version_id] = std::exchange(cursor_, {});
  for (const auto& [family_id, family] :
       std::ranges::subrange(local_families_.lower_bound(first_family_id), local_families_.end())) {
    if (usage_count >= max_reported_usage_count) {
      cursor_ = {family_id, 0};
      return;
    }
    wire::FamilyUsageReport& added = *report.mutable_store()->add_families();
    added.set_after_version_id(family_id == first_family_id ? after_version_id : 0);
    const std::span<const VersionUsage> remaining(
        find_version_after(*family, added.after_version_id()), family->versions.end());
    const std::span<const VersionUsage> versions =
        remaining.first(std::min(remaining.size(), max_reported_usage_count - usage_count));
    encode_family_usage(*family, versions, added);
    usage_count += 1 + family->volumes.size() + versions.size();
    if (versions.size() < remaining.size()) {
      added.set_has_more_versions(true);
      cursor_ = {family_id, versions.back().version_id};
      return;
    }
  }
}

}  // namespace dyad
