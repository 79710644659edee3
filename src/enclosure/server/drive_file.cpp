#include "enclosure/server/drive_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>

#include "common/base/checksum.h"
#include "common/base/log.h"
#include "enclosure/server/store_copy_format.h"
#include "enclosure/server/transfer_buffers.h"

namespace dyad::enclosure {
namespace {

// These bound one step of a deallocation. A device cannot tell which of its blocks are in use, so
// it takes larger steps.
constexpr uint64_t file_zeroing_bytes = mib;
constexpr uint64_t device_zeroing_bytes = 16 * mib;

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

// Calls transfer(part, offset), which acts like pread or pwrite, until `buffer` is done. Returns
// false with errno set if it fails.
template <typename Buffer, typename Transfer>
bool transfer_all(uint64_t offset, Buffer buffer, const Transfer& transfer) {
  while (!buffer.empty()) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(transfer(buffer, static_cast<off_t>(offset)));
    if (byte_count <= 0) {
      errno = byte_count == 0 ? ENODATA : errno;
      return false;
    }
    offset += byte_count;
    buffer = buffer.subspan(byte_count);
  }
  return true;
}

// The whole blocks around a range of sectors.
struct BlockImage {
  BlockImage(uint64_t offset, uint64_t length_bytes, uint32_t block_bytes)
      : start_offset(round_down(offset, block_bytes)),
        buffer(length_bytes / page_bytes + 2),
        blocks(view_buffer(buffer, round_up(offset + length_bytes, block_bytes) - start_offset)),
        sectors(blocks.subspan(offset - start_offset, length_bytes)) {}

  uint64_t start_offset;
  AlignedBuffer buffer;
  MutableBytes blocks;
  MutableBytes sectors;
};

}  // namespace

DriveFile::DriveFile(std::shared_ptr<Medium> medium, uint64_t start_offset,
                     const MediaIdentity& identity, uint32_t drive_index)
    : medium_(std::move(medium)),
      start_offset_(start_offset),
      identity_(identity),
      drive_index_(drive_index),
      name_(medium_->is_device ? fmt::format("drive {} on {}", drive_index, medium_->path)
                               : medium_->path) {}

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
  RETURN_IF_ERROR(drive.store_label({}));
  return drive.sync();
}

StatusOr<std::unique_ptr<DriveFile>> DriveFile::open(std::shared_ptr<Medium> medium,
                                                     uint64_t start_offset,
                                                     const MediaIdentity& identity,
                                                     uint32_t drive_index) {
  std::unique_ptr<DriveFile> drive(
      new DriveFile(std::move(medium), start_offset, identity, drive_index));
  RETURN_IF_ERROR(drive->sync());
  ASSIGN_OR_RETURN(drive->initial_counters_, drive->read_label());
  ASSIGN_OR_RETURN(drive->initial_sync_sector_, drive->read_sync_sector());
  drive->initial_deletions_ = drive->read_deletions();
  drive->min_change_count_ = drive->initial_counters_.change_count;
  drive->initial_state_.incarnation = drive->incarnation_;
  return drive;
}

std::unique_ptr<DriveFile> DriveFile::make_absent(std::shared_ptr<Medium> medium,
                                                  uint64_t start_offset,
                                                  const MediaIdentity& identity,
                                                  uint32_t drive_index, const Status& cause) {
  std::unique_ptr<DriveFile> drive(
      new DriveFile(std::move(medium), start_offset, identity, drive_index));
  drive->reject_initial_state(cause);
  return drive;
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
  drive.incarnation_ = incarnation;
  return drive.store_label(counters);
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

Status DriveFile::load_copy(const MediaGeometry& geometry) {
  const std::optional<uint64_t> copy_offset = geometry.find_copy_offset(drive_index_);
  if (!copy_offset || (!medium_->is_device && medium_->get_size() == *copy_offset)) {
    return {};
  }
  ASSIGN_OR_RETURN(initial_state_.copy_log,
                   read_copy_log(max_copy_log_bytes, [&](uint64_t offset, MutableBytes output) {
                     return read_sectors(*copy_offset + offset, output);
                   }));
  return {};
}

void DriveFile::reject_initial_state(const Status& cause) {
  initial_state_ = {.status = cause};
  initial_counters_ = {};
  initial_deletions_.clear();
  is_absent_ = true;
  absence_cause_ = cause;
}

void DriveFile::set_absent(const Status& cause) {
  const std::lock_guard lock(last_error_mutex_);
  is_absent_ = true;
  if (std::exchange(absence_cause_, cause) != cause) {
    log_warning("drive {} is absent: {}", drive_index_, get_message(cause));
  }
}

void DriveFile::set_present() {
  log_info("{} is present, with incarnation={}", name_, incarnation_.load());
  const std::lock_guard lock(last_error_mutex_);
  absence_cause_ = {};
  is_absent_ = false;
  ++return_count_;
}

Status DriveFile::check_present() const {
  if (!is_absent_) {
    return {};
  }
  const std::lock_guard lock(last_error_mutex_);
  return {absence_cause_.code(), absence_cause_.message()};  // Threads share no reference count.
}

void DriveFile::raise_min_change_count(uint64_t change_count) {
  min_change_count_ = std::max(min_change_count_.load(), change_count);
}

Status DriveFile::check_not_older(const DriveFile& opened) const {
  const uint64_t change_count = opened.initial_counters_.change_count;
  return change_count >= min_change_count_
             ? Status()
             : make_error(StatusCode::kFailedPrecondition,
                          "{} is an old copy: it has change_count={}, expected at least {}", name_,
                          change_count, min_change_count_.load());
}

void DriveFile::adopt_label(const DriveFile& opened) {
  {
    const std::scoped_lock lock(label_page_mutex_, layout_mutex_);
    incarnation_ = opened.incarnation_.load();
    min_change_count_ = opened.initial_counters_.change_count;
    durable_write_count_ = {};
    is_overwritten_ = false;
    extend_formatted_file(*layout_);
  }
  check_file().IgnoreError();
}

void DriveFile::set_layout(DriveLayout layout) {
  const std::lock_guard lock(layout_mutex_);
  if (!is_absent_) {
    extend_formatted_file(layout);
  }
  layout_ = &layouts_.emplace_back(std::move(layout));
}

// After a failure, the file has the wrong size.
void DriveFile::extend_formatted_file(const DriveLayout& layout) const {
  if (!medium_->is_device && medium_->get_size() == layout.copy_offset &&
      ::ftruncate(medium_->file.get(),
                  static_cast<off_t>(layout.copy_offset + max_copy_log_bytes)) != 0) {
    log_error("{}", get_message(make_errno_error("cannot extend " + name_)));
  }
}

Status DriveFile::write_copy(uint64_t offset_bytes, Bytes pages) {
  if (offset_bytes + pages.size() > max_copy_log_bytes) {
    return report_error(make_input_error("{} has no room for {} bytes of the store", name_,
                                         offset_bytes + pages.size()));
  }
  RETURN_IF_ERROR(check_usable(/*changes_drive=*/true));
  if (const Status status =
          write_sectors(get_layout()->copy_offset + offset_bytes, pages, /*is_fua=*/true);
      !status.ok()) {
    medium_->sync_failure_count += absl::IsResourceExhausted(status) ? 0 : 1;
    return report_error(status);
  }
  return check_file();
}

Status DriveFile::erase_copy(uint64_t length_bytes) {
  RETURN_IF_ERROR(check_usable(/*changes_drive=*/true));
  const uint64_t copy_offset = get_layout()->copy_offset;
  AlignedPage first_page;
  RETURN_IF_ERROR(read_sectors(copy_offset, first_page.bytes));
  if (first_page.bytes == AlignedPage{}.bytes) {
    return {};
  }
  if (length_bytes > page_bytes) {
    RETURN_IF_ERROR(zero_blocks(*medium_, copy_offset + page_bytes, length_bytes - page_bytes));
  }
  return zero_blocks(*medium_, copy_offset, page_bytes);
}

Extent DriveFile::map_prefix(const Extent& extent) const {
  const DriveLayout* layout = layout_.load(std::memory_order_acquire);
  return layout != nullptr ? layout->map_prefix(extent)
                           : Extent{start_offset_ + extent.offset_bytes, extent.length_bytes};
}

bool DriveFile::is_initial_write_count_valid() const {
  const StoredLabel label = make_label(identity_, drive_index_, initial_counters_, incarnation_);
  return label.counters.change_count != 0 && label.checksum == initial_sync_sector_.label_checksum;
}

void DriveFile::execute(DriveOperation& operation) {
  finish_operation(operation, run_operation(operation));
}

std::optional<uint64_t> DriveFile::find_transfer_offset(const DriveOperation& operation) {
  const auto [offset, length_bytes] =
      map_prefix({operation.range.offset_bytes, operation.range.length_bytes});
  return length_bytes == operation.range.length_bytes && is_aligned(offset, length_bytes) &&
                 check_operation(operation).ok()
             ? std::optional(offset)
             : std::nullopt;
}

void DriveFile::finish_operation(DriveOperation& operation, Status status) {
  // The sync of a FUA write checks the name.
  if (status.ok() && operation.changes_drive() && operation.opcode != Opcode::write_fua &&
      !medium_->is_device && medium_->entry.is_replaced()) {
    status = make_replacement_error();
  }
  set_result(operation, status);
}

void DriveFile::set_result(DriveOperation& operation, const Status& status) {
  if (status.ok()) {
    operation.status = DriveStatus::ok;
    return;
  }
  const bool is_full = absl::IsResourceExhausted(report_error(status));
  operation.status = is_full ? DriveStatus::no_space : DriveStatus::media_error;
}

Status DriveFile::run_transfer(DriveOperation& operation) {
  const DriveRange& range = operation.range;
  for (uint64_t done_bytes = 0; done_bytes < range.length_bytes;) {
    const auto [offset, length_bytes] =
        map_prefix({range.offset_bytes + done_bytes, range.length_bytes - done_bytes});
    if (length_bytes == 0) {
      return make_input_error("{} ends before offset_bytes={}", name_,
                              range.offset_bytes + done_bytes);
    }
    RETURN_IF_ERROR(operation.opcode == Opcode::read
                        ? read_sectors(offset, operation.output.subspan(done_bytes, length_bytes))
                        : write_sectors(offset, operation.input.subspan(done_bytes, length_bytes),
                                        /*is_fua=*/false));
    done_bytes += length_bytes;
  }
  return {};
}

Status DriveFile::run_operation(DriveOperation& operation) {
  RETURN_IF_ERROR(check_operation(operation));
  if (operation.opcode != Opcode::deallocate && operation.opcode != Opcode::find_data) {
    return run_transfer(operation);
  }
  const auto [offset, length_bytes] =
      map_prefix({operation.range.offset_bytes, operation.range.length_bytes});
  if (length_bytes == 0) {  // A volume had the range before the store's copy took it.
    operation.zero_bytes = operation.range.length_bytes;
    return {};
  }
  ASSIGN_OR_RETURN(const uint64_t hole_bytes, count_hole_bytes(offset, length_bytes));
  operation.zero_bytes = hole_bytes;
  if (operation.opcode == Opcode::deallocate && hole_bytes < length_bytes) {
    ASSIGN_OR_RETURN(const uint64_t zeroed_bytes,
                     zero_prefix(offset + hole_bytes, length_bytes - hole_bytes));
    operation.zero_bytes += zeroed_bytes;
  }
  return {};
}

bool DriveFile::is_aligned(uint64_t offset, uint64_t length_bytes) const {
  return ((offset | length_bytes) & (medium_->block_bytes - 1)) == 0;
}

Status DriveFile::read_sectors(uint64_t offset, MutableBytes output) {
  if (is_aligned(offset, output.size())) {
    return read_blocks(offset, output);
  }
  const BlockImage image(offset, output.size(), medium_->block_bytes);
  RETURN_IF_ERROR(read_blocks(image.start_offset, image.blocks));
  std::memcpy(output.data(), image.sectors.data(), output.size());
  return {};
}

Status DriveFile::write_sectors(uint64_t offset, Bytes data, bool is_fua) {
  if (is_aligned(offset, data.size())) {
    return write_blocks(offset, data, is_fua);
  }
  const BlockImage image(offset, data.size(), medium_->block_bytes);
  RETURN_IF_ERROR(read_blocks(image.start_offset, image.blocks));
  std::memcpy(image.sectors.data(), data.data(), data.size());
  return write_blocks(image.start_offset, image.blocks, is_fua);
}

Status DriveFile::read_blocks(uint64_t offset, MutableBytes output) {
  return read_from(medium_->file, offset, output);
}

Status DriveFile::read_from(const FileDescriptor& file, uint64_t offset, MutableBytes output) {
  const auto read_part = [&](MutableBytes part, off_t part_offset) {
    return ::pread(file.get(), part.data(), part.size(), part_offset);
  };
  if (transfer_all(offset, output, read_part)) {
    return {};
  }
  return errno == ENODATA ? make_error(StatusCode::kDataLoss, "{} is truncated", name_)
                          : make_errno_error("cannot read " + name_);
}

Status DriveFile::write_blocks(uint64_t offset, Bytes data, bool is_fua) {
  const auto write_part = [&](Bytes part, off_t part_offset) {
    if (!is_fua || medium_->is_in_memory) {
      return ::pwrite(medium_->file.get(), part.data(), part.size(), part_offset);
    }
    const iovec vector{const_cast<std::byte*>(part.data()), part.size()};
    return ::pwritev2(medium_->file.get(), &vector, 1, part_offset, RWF_DSYNC);
  };
  return transfer_all(offset, data, write_part) ? Status()
                                                : make_errno_error("cannot write " + name_);
}

StatusOr<uint64_t> DriveFile::count_hole_bytes(uint64_t offset, uint64_t length_bytes) {
  if (medium_->is_device) {
    return 0;
  }
  const off_t data_offset = ::lseek(medium_->file.get(), static_cast<off_t>(offset), SEEK_DATA);
  // The label is data, so only a later range can have none after it.
  if (data_offset < 0 && errno == ENXIO && offset > identity_.drive_bytes) {
    return length_bytes;
  }
  if (data_offset < 0) {
    return make_errno_error("cannot seek in " + name_);
  }
  return std::min(static_cast<uint64_t>(data_offset) - offset, length_bytes);
}

StatusOr<uint64_t> DriveFile::zero_prefix(uint64_t offset, uint64_t length_bytes) {
  const uint64_t block_bytes = medium_->block_bytes;
  if (offset % block_bytes != 0 || length_bytes < block_bytes) {
    static constexpr AlignedPage zeros{};
    const uint64_t partial_bytes = std::min(length_bytes, block_bytes - offset % block_bytes);
    RETURN_IF_ERROR(
        write_sectors(offset, Bytes(zeros.bytes).first(partial_bytes), /*is_fua=*/false));
    return partial_bytes;
  }
  const uint64_t step_bytes = medium_->is_device ? device_zeroing_bytes : file_zeroing_bytes;
  const uint64_t prefix_bytes =
      std::min(round_down(length_bytes, block_bytes), step_bytes - offset % step_bytes);
  RETURN_IF_ERROR(zero_blocks(*medium_, offset, prefix_bytes));
  return prefix_bytes;
}

Status DriveFile::sync() {
  if (TEMP_FAILURE_RETRY(::fdatasync(medium_->file.get())) == 0) {
    return {};
  }
  const Status error = make_errno_error("cannot sync " + name_);
  ++medium_->sync_failure_count;
  // Without O_DIRECT, pages whose writeback failed stay cached and clean. Drop them, so that reads
  // show the disk.
  ::posix_fadvise(medium_->file.get(), 0, 0, POSIX_FADV_DONTNEED);
  return report_error(error);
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
  if (Status status = store_label(counters); !status.ok()) {
    return report_error(status);
  }
  return {};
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

Status DriveFile::store_label(const LabelCounters& counters) {
  const StoredLabel label = make_label(identity_, drive_index_, counters, incarnation_);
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

Status DriveFile::check_file() {
  const bool is_replaced = !medium_->is_device && medium_->entry.is_replaced();
  Status size_status = check_size();
  // All reactors read these flags, so they are written only when they change.
  if (is_replaced != is_replaced_ || size_status.ok() == had_wrong_size_) {
    is_replaced_ = is_replaced;
    had_wrong_size_ = !size_status.ok();
  }
  return is_replaced ? make_replacement_error() : size_status;
}

Status DriveFile::make_replacement_error() const {
  return make_error(StatusCode::kDataLoss, "{} was removed or replaced while it was in use", name_);
}

Status DriveFile::check_operation(const DriveOperation& operation) const {
  return operation.is_redundant && !had_wrong_size_
             ? check_recorded_faults(operation.changes_drive())
             : check_usable(operation.changes_drive());
}

Status DriveFile::check_usable(bool changes_drive) const {
  RETURN_IF_ERROR(check_recorded_faults(changes_drive));
  return check_size();
}

Status DriveFile::check_recorded_faults(bool changes_drive) const {
  if (has_injected_failure_.load(std::memory_order_relaxed)) {
    return make_error(StatusCode::kDataLoss, "{} has an injected failure", name_);
  }
  RETURN_IF_ERROR(check_present());
  if (changes_drive && is_replaced_.load(std::memory_order_relaxed)) {
    return make_replacement_error();
  }
  if (is_overwritten_.load(std::memory_order_relaxed)) {
    return make_error(StatusCode::kDataLoss,
                      "{} was overwritten with an old copy or other data while it was in use",
                      name_);
  }
  return {};
}

Status DriveFile::check_size() const {
  if (medium_->is_device || compare_size().ok()) {
    return {};
  }
  const std::lock_guard lock(layout_mutex_);  // set_layout may be extending the file.
  return compare_size();
}

// With a DriveUse, a file may be larger, since it grows before the pool does.
Status DriveFile::compare_size() const {
  const DriveLayout* layout = get_layout();
  const uint64_t expected_bytes =
      layout != nullptr ? layout->medium_bytes : identity_.drive_bytes + page_bytes;
  const uint64_t file_bytes = medium_->get_size();
  return file_bytes == expected_bytes || (layout != nullptr && file_bytes > expected_bytes)
             ? Status()
             : make_error(StatusCode::kDataLoss, "{} has {} bytes, expected {}", name_, file_bytes,
                          expected_bytes);
}

// It reads the label, because a read of a hole does not reach the device.
Status DriveFile::probe_medium() {
  if (is_overwritten_) {
    const StatusOr<LabelCounters> present = read_label();
    if (present.ok() && present->change_count >= min_change_count_) {
      is_overwritten_ = false;
    }
  }
  RETURN_IF_ERROR(check_usable(/*changes_drive=*/true));
  AlignedPage page;
  return read_blocks(start_offset_ + identity_.drive_bytes,
                     MutableBytes(page.bytes).first(medium_->block_bytes));
}

StatusOr<uint64_t> DriveFile::measure_hole(const Extent& extent) {
  const Extent prefix = map_prefix(extent);
  return count_hole_bytes(prefix.offset_bytes, prefix.length_bytes);
}

std::optional<uint64_t> DriveFile::find_allocated_bytes() const {
  struct stat attributes{};
  if (medium_->is_device || ::fstat(medium_->file.get(), &attributes) != 0) {
    return std::nullopt;
  }
  return static_cast<uint64_t>(attributes.st_blocks) * S_BLKSIZE;
}

std::string DriveFile::get_last_error() const {
  const std::lock_guard lock(last_error_mutex_);
  return last_error_;
}

Status DriveFile::report_error(Status error) {
  if (is_absent_) {
    return error;
  }
  if (!absl::IsResourceExhausted(error)) {
    const std::lock_guard lock(last_error_mutex_);
    last_error_ = get_message(error);
    ++error_count_;
  }
  const TimePoint now = std::chrono::steady_clock::now();
  if (now >= next_log_time_.load()) {
    next_log_time_ = now + 1s;
    log_error("{}", get_message(error));
  }
  return error;
}

}  // namespace dyad::enclosure
