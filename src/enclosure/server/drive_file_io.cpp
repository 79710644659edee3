// The reads, writes, deallocations and syncs of a DriveFile.
#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <functional>

#include "enclosure/server/drive_file.h"
#include "enclosure/server/store_copy_format.h"
#include "enclosure/server/transfer_buffers.h"

namespace dyad::enclosure {
namespace {

// These bound one step of a deallocation. A device cannot tell which of its blocks are in use, so
// it takes larger steps.
constexpr uint64_t file_zeroing_bytes = mib;
constexpr uint64_t device_zeroing_bytes = 16 * mib;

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

Status DriveFile::load_copy(const MediaGeometry& geometry) {
  const std::optional<uint64_t> copy_offset = geometry.find_copy_offset(drive_index_);
  if (!copy_offset || (!medium_->is_device && medium_->get_size() == *copy_offset)) {
    return {};
  }
  initial_copy_offset_ = *copy_offset;
  initial_state_.has_extended_file =
      !medium_->is_device &&
      medium_->get_size() == *copy_offset + get_copy_bytes(identity_.drive_bytes);
  ASSIGN_OR_RETURN(initial_state_.copy_log,
                   read_copy_log(max_copy_log_bytes, std::bind_front(&DriveFile::read_copy, this)));
  return {};
}

Status DriveFile::read_copy(uint64_t offset_bytes, MutableBytes output) {
  return initial_copy_offset_ != 0
             ? read_sectors(initial_copy_offset_ + offset_bytes, output)
             : make_error(StatusCode::kNotFound, "{} has no copy of the store", name_);
}

Status DriveFile::check_copy_changeable() const {
  return get_layout() != nullptr
             ? check_usable(/*changes_drive=*/true)
             : make_error(StatusCode::kNotFound, "{} has no copy of the store", name_);
}

Status DriveFile::write_copy(uint64_t offset_bytes, Bytes pages) {
  if (offset_bytes + pages.size() > get_copy_bytes(identity_.drive_bytes)) {
    return report_error(make_input_error("{} has no room for {} bytes of the store", name_,
                                         offset_bytes + pages.size()));
  }
  const std::shared_lock lock(copy_mutex_);
  RETURN_IF_ERROR(check_copy_changeable());
  if (const Status status =
          write_sectors(get_layout()->copy_offset + offset_bytes, pages, /*is_fua=*/true);
      !status.ok()) {
    medium_->sync_failure_count += absl::IsResourceExhausted(status) ? 0 : 1;
    return report_error(status);
  }
  return check_file();
}

Status DriveFile::erase_copy(uint64_t length_bytes) {
  const std::shared_lock lock(copy_mutex_);
  RETURN_IF_ERROR(check_copy_changeable());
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

StatusOr<uint64_t> DriveFile::measure_hole(const Extent& extent) {
  const Extent prefix = map_prefix(extent);
  return count_hole_bytes(prefix.offset_bytes, prefix.length_bytes);
}

}  // namespace dyad::enclosure
