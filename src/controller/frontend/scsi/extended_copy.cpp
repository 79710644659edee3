#include "controller/frontend/scsi/extended_copy.h"

#include <algorithm>

#include "common/base/zero_check.h"

namespace dyad::scsi {
namespace {

constexpr uint32_t max_copy_chunk_bytes = mib;
// Runs of zeros of this size are discarded, so that the copy of a thin volume is thin.
constexpr uint64_t copy_run_bytes = 128 * kib;
constexpr size_t max_copy_result_count = 16;

std::nullopt_t set_up_copy_request(Task& task, IoOperation operation, const CopyAddress& address,
                                   uint64_t position, MutableBytes data) {
  task.copy->request_lun = address.lun;
  task.volume_id = address.volume_id;
  task.operation = operation;
  task.offset_bytes = address.offset_bytes + position;
  task.length_bytes = data.size();
  task.data = data.data();
  return std::nullopt;
}

// Writes or discards the next part of the chunk that was read.
std::nullopt_t write_next_run(Task& task, const CopySegment& segment) {
  CopyProgress& copy = *task.copy;
  const MutableBytes rest = task.scratch.get_bytes().subspan(copy.position - copy.chunk_start,
                                                             copy.chunk_end - copy.position);
  const auto get_run = [&](size_t offset) {
    return rest.subspan(offset, std::min(copy_run_bytes, rest.size() - offset));
  };
  const bool is_hole = is_all_zeros(get_run(0));
  size_t length_bytes = get_run(0).size();
  while (length_bytes < rest.size() && is_all_zeros(get_run(length_bytes)) == is_hole) {
    length_bytes += get_run(length_bytes).size();
  }
  copy.copied_bytes += length_bytes;
  return set_up_copy_request(
      task, is_hole ? IoOperation::zero : IoOperation::write, segment.destination,
      std::exchange(copy.position, copy.position + length_bytes), rest.first(length_bytes));
}

void add_operating_parameters(ParameterData& data) {
  data.add_zeros(4);
  data.add_field<1>(0x01);  // SNLID: a copy needs no list identifier.
  data.add_zeros(3);
  data.add_field<2>(max_copy_device_count);
  data.add_field<2>(max_copy_segment_count);
  data.add_field<4>(max_copy_descriptor_bytes);
  data.add_field<4>(UINT16_MAX * page_bytes);  // A segment may have any block count.
  data.add_zeros(14);                          // No inline data, held data or stream devices.
  data.add_field<2>(max_copy_result_count);    // Concurrent copies, in total and with identifiers.
  data.add_field<1>(max_copy_result_count);
  data.add_field<1>(std::countr_zero(sector_bytes));  // The granularity of a segment.
  data.add_zeros(5);
  data.add_field<1>(2);
  data.add_field<1>(block_segment_descriptor_code);
  data.add_field<1>(identification_descriptor_code);
  data.set_length_field<4>(0, 4);
}

}  // namespace

Outcome plan_extended_copy(Task& task, uint32_t transfer_limit_bytes) {
  const uint32_t length = task.command.length;
  if (length > task.offered_bytes || length > copy_header_bytes + max_copy_descriptor_bytes) {
    return outcomes::parameter_list_length_error;
  }
  task.plan.data_out_bytes = length;
  task.plan.scratch_bytes = std::min(max_copy_chunk_bytes, transfer_limit_bytes);
  return outcomes::good;
}

std::optional<Outcome> start_extended_copy(Task& task, const LogicalUnits& units) {
  if (task.plan.data_out_bytes == 0) {
    return outcomes::good;
  }
  task.copy = std::make_unique<CopyProgress>();
  const Outcome outcome = decode_copy_parameters(
      task.buffer.get_bytes().first(task.plan.data_out_bytes), units, task.copy->parameters);
  return outcome.is_good() ? continue_extended_copy(task) : outcome;
}

std::optional<Outcome> continue_extended_copy(Task& task) {
  CopyProgress& copy = *task.copy;
  for (; copy.segment_index < copy.parameters.segments.size(); ++copy.segment_index) {
    const CopySegment& segment = copy.parameters.segments[copy.segment_index];
    if (copy.position < copy.chunk_end) {
      return write_next_run(task, segment);
    }
    if (copy.position < segment.length_bytes) {
      copy.chunk_start = copy.position;
      copy.chunk_end = std::min(copy.position + task.plan.scratch_bytes, segment.length_bytes);
      return set_up_copy_request(task, IoOperation::read, segment.source, copy.position,
                                 task.scratch.get_bytes().first(copy.chunk_end - copy.position));
    }
    copy.position = copy.chunk_end = 0;
  }
  return outcomes::good;
}

// After BUSY, the host would repeat the earlier segments without end.
Outcome translate_copy_refusal(const Task& task, const Outcome& refusal) {
  if (refusal == outcomes::lun_not_supported) {
    return outcomes::copy_device_not_reachable;
  }
  if (!task.plan.effect.may_have_changed_state()) {
    return refusal;
  }
  return refusal == outcomes::reservation_conflict ? outcomes::copy_aborted : outcomes::busy;
}

void CopyResults::record_copy(const Task& task, const std::optional<Outcome>& outcome) {
  if (task.copy == nullptr || !task.copy->parameters.list_id) {
    return;
  }
  const uint8_t list_id = *task.copy->parameters.list_id;
  std::erase_if(results_, [&](const Result& result) {
    return result.lun == task.lun && result.list_id == list_id;
  });
  if (results_.size() == max_copy_result_count) {
    results_.pop_front();
  }
  results_.push_back(
      {task.lun, list_id, outcome, task.copy->segment_index, task.copy->copied_bytes});
}

Outcome CopyResults::report_results(const Task& task, ParameterData& data) const {
  constexpr uint8_t copy_status_action = 0x00;
  const Cdb& cdb = task.command.cdb;
  if ((cdb[1] & 0x1F) != copy_status_action) {
    add_operating_parameters(data);
    return outcomes::good;
  }
  const auto result = std::ranges::find_if(results_, [&](const Result& candidate) {
    return candidate.lun == task.lun && candidate.list_id == cdb[2];
  });
  if (result == results_.end()) {
    return outcomes::invalid_field_in_cdb;
  }
  enum CopyStatus : uint8_t { in_progress, succeeded, failed };
  const CopyStatus final_status = result->outcome == outcomes::good ? succeeded : failed;
  data.add_field<4>(8);
  data.add_field<1>(result->outcome ? final_status : in_progress);
  data.add_field<2>(result->segment_count);
  data.add_field<1>(0);  // The unit of the next field is the byte.
  data.add_field<4>(result->copied_bytes);
  return outcomes::good;
}

}  // namespace dyad::scsi
