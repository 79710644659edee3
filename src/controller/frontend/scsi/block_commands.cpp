#include "controller/frontend/scsi/block_commands.h"

#include <algorithm>

#include "common/base/zero_check.h"
#include "controller/frontend/common/discard_batch.h"

namespace dyad::scsi {
namespace {

// VERIFY and WRITE SAME read or write this much with each request.
constexpr uint32_t max_scratch_bytes = 128 * kib;

// In byte 1 of a CDB.
constexpr uint8_t protection_bits = 0xE0;
constexpr uint8_t verify_compares = 0x02;
constexpr uint8_t verify_repeats_block = 0x04;
constexpr uint8_t write_same_unsupported_bits = 0x16;  // ANCHOR, PBDATA and LBDATA.
constexpr uint8_t write_same_unmap_or_no_data = 0x09;
constexpr uint8_t unmap_anchor = 0x01;

constexpr size_t unmap_header_bytes = 8;
constexpr size_t unmap_descriptor_bytes = 16;

struct BlockRange {
  uint64_t first_block = 0;
  uint64_t block_count = 0;
};

void set_range(Task::Plan& plan, const BlockRange& range) {
  plan.next_offset_bytes = range.first_block * plan.block_bytes;
  plan.end_offset_bytes = plan.next_offset_bytes + range.block_count * plan.block_bytes;
}

Bytes get_data_out(const Task& task) {
  return task.buffer.get_bytes().first(task.plan.data_out_bytes);
}

// A write whose data is shorter than its CDB says covers only the blocks that it has data for.
Outcome plan_data_out(Task& task, uint32_t byte_count) {
  Task::Plan& plan = task.plan;
  plan.data_out_bytes = std::min(byte_count, task.offered_bytes);
  plan.overflow_bytes = byte_count - plan.data_out_bytes;
  plan.end_offset_bytes -= plan.overflow_bytes;
  return (plan.overflow_bytes & (plan.block_bytes - 1)) == 0
             ? outcomes::good
             : outcomes::invalid_field_in_information_unit;
}

Outcome plan_unmap(Task& task) {
  const uint32_t length = task.command.length;
  if ((task.command.cdb[1] & unmap_anchor) != 0) {
    return outcomes::invalid_field_in_cdb;
  }
  if (length > task.offered_bytes || (length > 0 && length < unmap_header_bytes)) {
    return outcomes::parameter_list_length_error;
  }
  task.plan.data_out_bytes = length;
  if (length >= unmap_header_bytes + 2 * unmap_descriptor_bytes) {
    task.plan.scratch_bytes = sizeof(DiscardBatch);
  }
  return outcomes::good;
}

Outcome plan_write_same(Task& task, uint64_t block_count) {
  const uint8_t flags = task.command.cdb[1];
  const bool has_valid_data =
      task.offered_bytes == task.plan.block_bytes ||
      (task.offered_bytes == 0 && (flags & write_same_unmap_or_no_data) != 0);
  if (!has_valid_data || (flags & write_same_unsupported_bits) != 0 || block_count == 0 ||
      block_count > max_write_same_block_count) {
    return outcomes::invalid_field_in_cdb;
  }
  task.plan.data_out_bytes = task.offered_bytes;
  return outcomes::good;
}

Outcome plan_transfer(Task& task, uint64_t block_count, uint32_t transfer_limit_bytes) {
  Task::Plan& plan = task.plan;
  const CommandType type = task.command.type;
  if (type == CommandType::prefetch || type == CommandType::synchronize_cache) {
    plan.end_offset_bytes = plan.next_offset_bytes;
    return outcomes::good;
  }
  const uint64_t range_bytes = block_count * plan.block_bytes;
  const auto byte_count =
      static_cast<uint32_t>(std::min<uint64_t>(range_bytes, transfer_limit_bytes));
  if (type == CommandType::verify || type == CommandType::write_same) {
    plan.scratch_bytes = std::min(byte_count, max_scratch_bytes);
  }
  if (type == CommandType::write_same) {
    return plan_write_same(task, block_count);
  }
  if (range_bytes > transfer_limit_bytes) {
    return outcomes::invalid_field_in_cdb;
  }
  const uint8_t flags = task.command.cdb[1];
  switch (type) {
    case CommandType::read:
      plan.data_in_bytes = byte_count;
      return outcomes::good;
    case CommandType::verify:
      if ((flags & verify_repeats_block) != 0) {
        return outcomes::invalid_field_in_cdb;
      }
      return (flags & verify_compares) != 0 ? plan_data_out(task, byte_count) : outcomes::good;
    case CommandType::compare_and_write:
      return block_count <= max_compare_and_write_block_count &&
                     task.offered_bytes == 2 * byte_count
                 ? plan_data_out(task, 2 * byte_count)
                 : outcomes::invalid_field_in_cdb;
    default:
      return plan_data_out(task, byte_count);
  }
}

// An incomplete last descriptor is ignored.
size_t count_unmap_descriptors(Bytes list) {
  return list.empty() ? 0
                      : std::min<size_t>(load_field<2>(list, 2), list.size() - unmap_header_bytes) /
                            unmap_descriptor_bytes;
}

BlockRange get_unmap_descriptor(Bytes list, size_t index) {
  const size_t offset = unmap_header_bytes + index * unmap_descriptor_bytes;
  return {load_field<8>(list, offset), load_field<4>(list, offset + 8)};
}

Outcome check_unmap_list(Bytes list, const CatalogVolume& volume) {
  uint64_t total_block_count = 0;
  for (size_t index = 0; index < count_unmap_descriptors(list); ++index) {
    const BlockRange range = get_unmap_descriptor(list, index);
    total_block_count += range.block_count;
    if (!volume.contains_blocks(range.first_block, range.block_count)) {
      return outcomes::lba_out_of_range;
    }
    if (index >= max_unmap_descriptor_count || total_block_count > max_unmap_block_count) {
      return outcomes::invalid_field_in_parameter_list;
    }
  }
  return outcomes::good;
}

void select_next_unmap_range(Task& task) {
  Task::Plan& plan = task.plan;
  const Bytes list = get_data_out(task);
  while (plan.next_offset_bytes == plan.end_offset_bytes &&
         plan.next_descriptor_index < count_unmap_descriptors(list)) {
    set_range(plan, get_unmap_descriptor(list, plan.next_descriptor_index++));
  }
}

// Unmapped blocks read as zeros, so a block of zeros unmaps, and any other is written.
IoOperation prepare_write_same(Task& task) {
  const Bytes block = get_data_out(task);
  if (is_all_zeros(block)) {
    return IoOperation::zero;
  }
  for (size_t offset = 0; offset < task.scratch.size(); offset += block.size()) {
    std::ranges::copy(block, task.scratch.data() + offset);
  }
  return IoOperation::write;
}

IoOperation select_operation(Task& task) {
  switch (task.command.type) {
    case CommandType::write:
      return IoOperation::write;
    case CommandType::write_same:
      return prepare_write_same(task);
    case CommandType::compare_and_write:
      return IoOperation::compare_and_write;
    case CommandType::unmap:
      return IoOperation::zero;
    default:
      return IoOperation::read;
  }
}

std::optional<Outcome> fill_discard_batch(Task& task) {
  Task::Plan& plan = task.plan;
  DiscardBatch& batch = DiscardBatch::create_in(task.scratch);
  while (!batch.is_full() && plan.next_offset_bytes < plan.end_offset_bytes) {
    batch.add_range(plan.next_offset_bytes, plan.end_offset_bytes - plan.next_offset_bytes);
    plan.next_offset_bytes = plan.end_offset_bytes;
    select_next_unmap_range(task);
  }
  return batch.is_empty() ? std::optional(outcomes::good) : std::nullopt;
}

std::optional<Outcome> set_up_next_request(Task& task) {
  Task::Plan& plan = task.plan;
  if (task.command.type == CommandType::unmap) {
    select_next_unmap_range(task);
    if (plan.scratch_bytes > 0) {
      return fill_discard_batch(task);
    }
  }
  if (plan.next_offset_bytes == plan.end_offset_bytes) {
    return outcomes::good;
  }
  task.offset_bytes = plan.next_offset_bytes;
  task.length_bytes = plan.end_offset_bytes - plan.next_offset_bytes;
  task.data = task.buffer.data();
  if (plan.scratch_bytes > 0 && task.operation != IoOperation::zero) {
    task.length_bytes = std::min<uint64_t>(task.length_bytes, plan.scratch_bytes);
    task.data = task.scratch.data();
  }
  plan.next_offset_bytes += task.length_bytes;
  return std::nullopt;
}

}  // namespace

Outcome plan_block_command(Task& task, const CatalogVolume& volume, uint32_t transfer_limit_bytes) {
  const Command& command = task.command;
  task.plan.block_bytes = volume.block_bytes;
  if (command.type == CommandType::unmap) {
    return plan_unmap(task);
  }
  if ((command.cdb[1] & protection_bits) != 0) {
    return outcomes::invalid_field_in_cdb;
  }
  const BlockRange range{command.first_block, command.length};
  if (!volume.contains_blocks(range.first_block, range.block_count)) {
    return outcomes::lba_out_of_range;
  }
  set_range(task.plan, range);
  return plan_transfer(task, range.block_count, transfer_limit_bytes);
}

std::optional<Outcome> start_block_command(Task& task, const CatalogVolume& volume) {
  if (task.command.type == CommandType::unmap) {
    if (const Outcome outcome = check_unmap_list(get_data_out(task), volume); !outcome.is_good()) {
      return outcome;
    }
  }
  task.operation = select_operation(task);
  return set_up_next_request(task);
}

std::optional<Outcome> continue_block_command(Task& task) {
  if (task.command.type == CommandType::verify && task.plan.data_out_bytes > 0) {
    const uint64_t start_offset = task.command.first_block * task.plan.block_bytes;
    const Bytes expected =
        get_data_out(task).subspan(task.offset_bytes - start_offset, task.length_bytes);
    const auto difference = std::ranges::mismatch(expected, task.scratch.get_bytes()).in1;
    if (difference != expected.end()) {
      task.miscompare_offset = static_cast<uint32_t>(&*difference - task.buffer.data());
      return outcomes::miscompare;
    }
  }
  return set_up_next_request(task);
}

}  // namespace dyad::scsi
