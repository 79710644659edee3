// The label page of a DriveFile: its label, its sync_count and its record of deleted volumes.
#include <fcntl.h>
#include <unistd.h>

#include "common/base/checksum.h"
#include "enclosure/server/drive_file.h"
#include "enclosure/server/transfer_buffers.h"

namespace dyad::enclosure {
namespace {

// It fits one sector, so a power loss cannot tear it.
struct StoredLabel {
  std::array<char, 8> magic{'D', 'Y', 'A', 'D', 'D', 'R', 'I', 'V'};
  uint32_t version = 1;
  uint32_t drive_index = 0;
  MediaIdentity identity;
  // The remaining fields are 0 in version 1.
  LabelCounters counters;
  uint32_t incarnation = 0;  // See DriveUse.
  uint32_t checksum = 0;
};

// The label's page has a sector for the label, one for the SyncSector, and then this header and a
// record of deleted_volumes.h. Earlier releases read only the label.
struct DeletionsHeader {
  uint32_t length_bytes = 0;
  uint32_t checksum = 0;  // Of the record, seeded with that of the MediaIdentity.
};
constexpr uint32_t deletions_offset_bytes = 2 * sector_bytes;
constexpr uint32_t deletions_area_bytes = page_bytes - deletions_offset_bytes;

uint32_t compute_deletions_checksum(const MediaIdentity& identity, Bytes record) {
  return compute_crc32c(record, compute_crc32c(view_struct(identity)));
}

StoredLabel make_label(const MediaIdentity& identity, uint32_t drive_index,
                       const LabelCounters& counters, uint32_t incarnation) {
  StoredLabel label{.drive_index = drive_index, .identity = identity, .counters = counters};
  if (counters != LabelCounters()) {
    label.version = 2;
    label.incarnation = incarnation;
    label.checksum = compute_crc32c(view_struct(label));
  }
  return label;
}

}  // namespace

Status DriveFile::create(const std::string& path, const MediaIdentity& identity,
                         uint32_t drive_index) {
  ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_WRONLY | O_CREAT | O_TRUNC));
  const StoredLabel label = make_label(identity, drive_index, {}, 0);
  const auto label_offset = static_cast<off_t>(identity.drive_bytes);
  if (::ftruncate(file.get(), label_offset + page_bytes) != 0 ||
      ::pwrite(file.get(), &label, sizeof(label), label_offset) != sizeof(label)) {
    return make_errno_error(
        fmt::format("cannot create {} with drive_bytes={}", path, identity.drive_bytes));
  }
  // Starting the writeback now lets the syncs of all new files share one file system commit.
  ::sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  return {};
}

Status DriveFile::format(std::shared_ptr<Medium> medium, uint64_t start_offset,
                         const MediaIdentity& identity, uint32_t drive_index,
                         std::span<const DriveRange> invalid_sectors) {
  DriveFile drive(std::move(medium), start_offset, identity, drive_index);
  AlignedPage ones;
  ones.bytes.fill(std::byte{0xff});
  for (const DriveRange& range : invalid_sectors) {
    if (range.drive_index == drive_index) {
      RETURN_IF_ERROR(drive.write_sectors(start_offset + range.offset_bytes,
                                          Bytes(ones.bytes).first(sector_bytes), /*is_fua=*/false));
    }
  }
  RETURN_IF_ERROR(drive.store_label({}, 0));
  return drive.sync();
}

Status DriveFile::check_label(std::shared_ptr<Medium> medium, uint64_t start_offset,
                              const MediaIdentity& identity, uint32_t drive_index,
                              bool may_be_blank) {
  DriveFile drive(std::move(medium), start_offset, identity, drive_index);
  AlignedPage page;
  if (may_be_blank && drive.read_blocks(start_offset + identity.drive_bytes, page.bytes).ok() &&
      page.bytes == AlignedPage{}.bytes) {
    return {};
  }
  return drive.read_label_sector().status();
}

Status DriveFile::relabel(std::shared_ptr<Medium> medium, uint64_t start_offset,
                          const MediaIdentity& identity, uint32_t drive_index, uint32_t incarnation,
                          const LabelCounters& counters) {
  DriveFile drive(std::move(medium), start_offset, identity, drive_index);
  return drive.store_label(counters, incarnation);
}

std::optional<MediaIdentity> DriveFile::find_identity(const std::string& path,
                                                      uint64_t drive_bytes) {
  const StatusOr<FileDescriptor> file = open_file(path, O_RDONLY);
  StoredLabel label;
  if (!file.ok() || ::pread(file->get(), &label, sizeof(label), static_cast<off_t>(drive_bytes)) !=
                        sizeof(label)) {
    return std::nullopt;
  }
  return label.magic == StoredLabel().magic ? std::optional(label.identity) : std::nullopt;
}

bool DriveFile::is_initial_write_count_valid() const {
  const StoredLabel label = make_label(identity_, drive_index_, initial_counters_, incarnation_);
  return label.counters.change_count != 0 && label.checksum == initial_sync_sector_.label_checksum;
}

std::optional<WriteCount> DriveFile::sync_with_count() {
  std::unique_lock lock(label_page_mutex_);
  const uint64_t initial_failure_count = medium_->sync_failure_count;
  const StatusOr<WriteCount> count = advance_sync_count();
  lock.unlock();
  if ((!medium_->is_in_memory && !sync().ok()) || !count.ok() || count->change_count == 0) {
    return std::nullopt;
  }
  lock.lock();
  // A concurrent FUA write may have received the error that dropped the count.
  if (medium_->sync_failure_count != initial_failure_count) {
    return std::nullopt;
  }
  durable_write_count_ = *count;
  return *count;
}

StatusOr<WriteCount> DriveFile::advance_sync_count() {
  WriteCount count{.change_count = min_change_count_};
  if (count.change_count == 0) {
    return count;
  }
  RETURN_IF_ERROR(had_wrong_size_ ? check_usable(/*changes_drive=*/false)
                                  : check_recorded_faults(/*changes_drive=*/false));
  // Until the first sync after a label write, only the label shows an old copy.
  if (durable_write_count_.change_count != count.change_count) {
    const StatusOr<LabelCounters> label = read_label_sector();
    if (label.ok() ? label->change_count < min_change_count_ : absl::IsDataLoss(label.status())) {
      set_overwritten(true);
      RETURN_IF_ERROR(check_usable(/*changes_drive=*/false));
    }
    RETURN_IF_ERROR(label.status());
  }
  StatusOr<SyncSector> present = read_sync_sector();
  if (absl::IsDataLoss(present.status())) {
    set_overwritten(true);
  }
  RETURN_IF_ERROR(present.status());
  count.sync_count = ++present->sync_count;
  RETURN_IF_ERROR(write_sync_sector(*present));
  return count;
}

Status DriveFile::write_sync_sector(const SyncSector& sector) {
  if (medium_->cached_file.is_open()) {
    return ::pwrite(medium_->cached_file.get(), &sector, sizeof(sector),
                    static_cast<off_t>(get_sync_sector_offset())) == sizeof(sector)
               ? Status()
               : make_errno_error("cannot write " + name_);
  }
  AlignedPage page;
  const MutableBytes image = MutableBytes(page.bytes).first(sector_bytes);
  std::ranges::fill(image, std::byte{0});
  std::memcpy(image.data(), &sector, sizeof(sector));
  return write_sectors(get_sync_sector_offset(), image, /*is_fua=*/false);
}

// The changes since the last sync may have gone to the wrong contents, so they fail as in a failed
// sync. Later ones are rejected.
void DriveFile::set_overwritten(bool is_overwritten) {
  if (!is_overwritten_.exchange(is_overwritten) && is_overwritten) {
    ++medium_->sync_failure_count;
  }
}

StatusOr<DriveFile::SyncSector> DriveFile::read_sync_sector() {
  AlignedPage page;
  const MutableBytes sector = MutableBytes(page.bytes).first(sector_bytes);
  RETURN_IF_ERROR(medium_->cached_file.is_open()
                      ? read_from(medium_->cached_file, get_sync_sector_offset(), sector)
                      : read_sectors(get_sync_sector_offset(), sector));
  Bytes input = sector;
  const SyncSector present = *take_struct<SyncSector>(input);
  // After a later label write, the label shows any copy from before it to be old.
  if (durable_write_count_.change_count == min_change_count_ &&
      present.sync_count < durable_write_count_.sync_count) {
    return make_error(StatusCode::kDataLoss,
                      "{} was overwritten with an old copy: sync_count={}, expected {}", name_,
                      present.sync_count, durable_write_count_.sync_count);
  }
  return present;
}

// It checks the present label first: new counters in an old copy would make that copy pass.
Status DriveFile::write_label(const LabelCounters& counters) {
  const std::lock_guard write_lock(label_write_mutex_);
  RETURN_IF_ERROR(check_present());
  if (has_injected_failure_) {
    return report_error(check_recorded_faults(/*changes_drive=*/true));
  }
  const StatusOr<LabelCounters> present = read_label();
  if (present.ok() || absl::IsDataLoss(present.status())) {
    const std::lock_guard lock(label_page_mutex_);
    set_overwritten(!present.ok() || present->change_count < min_change_count_);
  }
  if (!present.ok() || is_overwritten_) {
    return report_error(present.ok() ? check_usable(/*changes_drive=*/true) : present.status());
  }
  min_change_count_ = std::min(min_change_count_.load(), counters.change_count);
  if (Status status = store_label(counters, incarnation_); !status.ok()) {
    return report_error(status);
  }
  return {};
}

Status DriveFile::reset_incarnation() {
  const std::lock_guard write_lock(label_write_mutex_);
  if (incarnation_ == 0) {
    return {};
  }
  RETURN_IF_ERROR(check_usable(/*changes_drive=*/true));
  ASSIGN_OR_RETURN(const LabelCounters counters, read_label());
  return counters.change_count >= min_change_count_
             ? store_label(counters, 0)
             : make_error(StatusCode::kDataLoss, "{} was overwritten with an old copy", name_);
}

StatusOr<LabelCounters> DriveFile::read_label() {
  ASSIGN_OR_RETURN(const LabelCounters counters, read_label_sector());
  const std::lock_guard lock(label_page_mutex_);
  RETURN_IF_ERROR(read_sync_sector().status());
  return counters;
}

StatusOr<LabelCounters> DriveFile::read_label_sector() {
  AlignedPage page;
  const MutableBytes block = MutableBytes(page.bytes).first(medium_->block_bytes);
  Status status = read_blocks(start_offset_ + identity_.drive_bytes, block);
  if (!status.ok() && !absl::IsDataLoss(status)) {
    return status;
  }
  Bytes input = status.ok() ? Bytes(block) : Bytes();
  const std::optional<StoredLabel> label = take_struct<StoredLabel>(input);
  const auto make_label_error = [this](const std::string& description) {
    return make_error(StatusCode::kDataLoss, "{} {}", name_, description);
  };
  if (!label || label->magic != StoredLabel().magic) {
    return make_label_error("has no drive label: it is truncated or not a drive");
  }
  if (label->version != 1 && label->version != 2) {
    return make_label_error(fmt::format("has the unsupported format version {}", label->version));
  }
  if (label->identity.enclosure_id != identity_.enclosure_id) {
    return make_label_error("belongs to another enclosure");
  }
  if (label->drive_index != drive_index_) {
    return make_label_error(
        fmt::format("is labelled drive_index={}, expected {}", label->drive_index, drive_index_));
  }
  const StoredLabel expected =
      make_label(identity_, drive_index_, label->counters, label->incarnation);
  if (view_text(view_struct(*label)) != view_text(view_struct(expected))) {
    return make_label_error("has a corrupt label");
  }
  if (uint32_t incarnation = unknown_incarnation;
      !incarnation_.compare_exchange_strong(incarnation, label->incarnation) &&
      incarnation != label->incarnation) {
    return make_label_error("is a drive that has been replaced");
  }
  return label->counters;
}

Status DriveFile::store_label(const LabelCounters& counters, uint32_t incarnation) {
  const StoredLabel label = make_label(identity_, drive_index_, counters, incarnation);
  AlignedPage page{};
  std::memcpy(page.bytes.data(), &label, sizeof(label));
  const std::lock_guard lock(label_page_mutex_);
  RETURN_IF_ERROR(check_present());
  // Version 1 has no sync_count either.
  if (label.version != 1) {
    ASSIGN_OR_RETURN(SyncSector sector, read_sync_sector());
    sector.label_checksum = label.checksum;
    std::memcpy(&page.bytes[sector_bytes], &sector, sizeof(sector));
  }
  if (Status status =
          write_sectors(start_offset_ + identity_.drive_bytes,
                        Bytes(page.bytes).first(deletions_offset_bytes), /*is_fua=*/true);
      !status.ok()) {
    ++medium_->sync_failure_count;
    return status;
  }
  min_change_count_ = counters.change_count;
  incarnation_ = incarnation;
  return {};
}

Status DriveFile::write_deletions(const std::string& record) {
  RETURN_IF_ERROR(check_usable(/*changes_drive=*/true));
  const DeletionsHeader header{
      .length_bytes = static_cast<uint32_t>(record.size()),
      .checksum = compute_deletions_checksum(identity_, view_bytes(record))};
  const uint64_t length_bytes = round_up(sizeof(header) + record.size(), sector_bytes);
  if (length_bytes > deletions_area_bytes) {
    return report_error(make_input_error("{} has no room for {} bytes of deleted volume IDs", name_,
                                         record.size()));
  }
  AlignedPage page{};
  std::memcpy(page.bytes.data(), &header, sizeof(header));
  std::memcpy(&page.bytes[sizeof(header)], record.data(), record.size());
  const std::lock_guard lock(label_page_mutex_);
  if (Status status = write_sectors(start_offset_ + identity_.drive_bytes + deletions_offset_bytes,
                                    Bytes(page.bytes).first(length_bytes), /*is_fua=*/true);
      !status.ok()) {
    ++medium_->sync_failure_count;
    return report_error(status);
  }
  return {};
}

// Returns an empty record for a blank, torn or unreadable one, which the other drives make up for.
std::string DriveFile::read_deletions() {
  AlignedPage page{};
  read_blocks(start_offset_ + identity_.drive_bytes, page.bytes).IgnoreError();
  Bytes input = Bytes(page.bytes).last(deletions_area_bytes);
  const DeletionsHeader header = *take_struct<DeletionsHeader>(input);
  const Bytes record = input.first(std::min<size_t>(header.length_bytes, input.size()));
  return std::string(compute_deletions_checksum(identity_, record) == header.checksum
                         ? view_text(record)
                         : std::string_view());
}

}  // namespace dyad::enclosure
