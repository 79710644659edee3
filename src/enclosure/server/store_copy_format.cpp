#include "enclosure/server/store_copy_format.h"

#include <algorithm>

#include "common/base/checksum.h"
#include "common/protocol/enclosure_codec.h"
#include "enclosure/server/record_base.h"

namespace dyad::enclosure {
namespace {

void encode_copy_history(const StoreHistory& history, bool has_runs, wire::StoreUpdate& message) {
  const StoreCounters& counters = history.counters;
  message.set_base_generation(counters.base_generation);
  message.set_used_bytes(counters.used_bytes);
  message.mutable_change_counts()->Add(counters.change_counts.begin(),
                                       counters.change_counts.end());
  for (const StoreRun& run : std::span(history.runs).first(has_runs ? history.runs.size() : 0)) {
    auto& entry = *message.add_runs();
    entry.set_id(run.id);
    entry.set_first_commit_count(run.first_commit_count);
  }
}

std::string encode_copy_payload(const StateUpdate& update) {
  wire::StoreUpdate message;
  if (update.generation) {
    message.set_generation(*update.generation);
  }
  encode_reservations(update.reservations, *message.mutable_reservations());
  for (const auto& [volume_id, value] : update.markers) {
    auto& entry = *message.add_markers();
    entry.set_volume_id(volume_id);
    entry.set_value(value);
  }
  for (const auto& [cache_id, record] : update.caches) {
    auto& entry = *message.add_caches();
    entry.set_id(cache_id);
    entry.set_max_sequence(record.max_sequence);
    entry.set_last_use(record.last_use);
  }
  message.mutable_removed_volume_ids()->Add(update.removed_volumes.begin(),
                                            update.removed_volumes.end());
  message.mutable_removed_cache_ids()->Add(update.removed_caches.begin(),
                                           update.removed_caches.end());
  encode_record_changes(update.is_snapshot ? list_overlay(update.records) : update.record_changes,
                        *message.mutable_record_changes());
  encode_copy_history(*update.history, update.is_snapshot, message);
  return message.SerializeAsString();
}

std::optional<StoreHistory> decode_copy_history(const CopyRecordHeader& header,
                                                const wire::StoreUpdate& message,
                                                const StoredState& previous) {
  StoreHistory history = previous.history.value_or(StoreHistory());
  history.counters = {.base_generation = message.base_generation(),
                      .commit_count = header.commit_count,
                      .used_bytes = message.used_bytes()};
  for (const auto& run : message.runs()) {
    history.runs.push_back({run.id(), run.first_commit_count()});
  }
  if (message.change_counts_size() != drive_count || history.runs.empty() ||
      history.runs.back().id != header.run_id) {
    return std::nullopt;
  }
  std::ranges::copy(message.change_counts(), history.counters.change_counts.begin());
  return history;
}

std::optional<StateUpdate> decode_copy_payload(const CopyRecordHeader& header, Bytes payload,
                                               const StoredState& previous) {
  wire::StoreUpdate message;
  if (!message.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return std::nullopt;
  }
  auto reservations = decode_reservations(*message.mutable_reservations());
  std::optional<StoreHistory> history = decode_copy_history(header, message, previous);
  auto record_changes = decode_record_changes(*message.mutable_record_changes());
  if (!reservations.ok() || !history || !record_changes.ok()) {
    return std::nullopt;
  }
  StateUpdate update{
      .generation = message.has_generation() ? std::optional(message.generation()) : std::nullopt,
      .reservations = *std::move(reservations),
      .removed_volumes = {message.removed_volume_ids().begin(), message.removed_volume_ids().end()},
      .removed_caches = {message.removed_cache_ids().begin(), message.removed_cache_ids().end()},
      .history = std::move(history),
      .record_changes = *std::move(record_changes)};
  for (const auto& marker : message.markers()) {
    update.markers[marker.volume_id()] = marker.value();
  }
  for (const auto& cache : message.caches()) {
    update.caches[cache.id()] = {cache.max_sequence(), cache.last_use()};
  }
  return update;
}

// Returns the header at the start of `input`, if it is valid and can follow `previous`.
std::optional<CopyRecordHeader> find_next_header(Bytes input,
                                                 const std::optional<CopyRecordHeader>& previous) {
  const auto header = take_struct<CopyRecordHeader>(input);
  if (!header || header->magic != CopyRecordHeader().magic || header->version != 1 ||
      header->header_checksum != header->compute_header_checksum()) {
    return std::nullopt;
  }
  const bool follows = previous ? header->flags == 0 && header->run_id == previous->run_id &&
                                      header->enclosure_id == previous->enclosure_id &&
                                      header->commit_count == previous->commit_count + 1
                                : header->flags == CopyRecordHeader::snapshot_flag;
  return follows ? header : std::nullopt;
}

uint64_t get_record_bytes(const CopyRecordHeader& header) {
  return round_up(sizeof(header) + header.payload_bytes, page_bytes);
}

}  // namespace

uint32_t CopyRecordHeader::compute_header_checksum() const {
  return compute_crc32c(view_struct(*this).first(offsetof(CopyRecordHeader, header_checksum)));
}

AlignedBuffer encode_copy_record(const StateUpdate& update, uint64_t enclosure_id) {
  const std::string payload = encode_copy_payload(update);
  CopyRecordHeader header{.flags = update.is_snapshot ? CopyRecordHeader::snapshot_flag : 0,
                          .enclosure_id = enclosure_id,
                          .run_id = update.history->runs.back().id,
                          .commit_count = update.history->counters.commit_count,
                          .payload_bytes = static_cast<uint32_t>(payload.size()),
                          .payload_checksum = compute_crc32c(view_bytes(payload))};
  header.header_checksum = header.compute_header_checksum();
  AlignedBuffer record(get_record_bytes(header) / page_bytes);
  const MutableBytes output = view_buffer(record, get_record_bytes(header));
  std::ranges::copy(view_bytes(payload),
                    std::ranges::copy(view_struct(header), output.begin()).out);
  return record;
}

StatusOr<std::string> read_copy_log(uint64_t area_bytes, CopyAreaReader read_area) {
  constexpr uint64_t read_ahead_bytes = 128 * kib;
  std::string log;
  std::optional<CopyRecordHeader> header;
  uint64_t end_offset = 0;
  do {
    end_offset = std::min(end_offset + (header ? get_record_bytes(*header) : 0), area_bytes);
    if (end_offset >= log.size() && log.size() < area_bytes) {
      const uint64_t read_bytes =
          std::min(end_offset + (header ? read_ahead_bytes : page_bytes), area_bytes) - log.size();
      AlignedBuffer buffer(read_bytes / page_bytes);
      RETURN_IF_ERROR(read_area(log.size(), view_buffer(buffer, read_bytes)));
      log += view_text(view_buffer(buffer, read_bytes));
    }
    header = find_next_header(view_bytes(log).subspan(end_offset), header);
  } while (header);
  log.resize(log.find_first_not_of('\0') == std::string::npos
                 ? 0
                 : std::max<uint64_t>(end_offset, page_bytes));
  return log;
}

std::optional<StoredState> decode_copy_log(Bytes log) {
  StoredState state;
  for (auto header = find_next_header(log, std::nullopt);
       header && get_record_bytes(*header) <= log.size(); header = find_next_header(log, header)) {
    const Bytes payload = log.subspan(sizeof(*header), header->payload_bytes);
    const std::optional<StateUpdate> update = compute_crc32c(payload) == header->payload_checksum
                                                  ? decode_copy_payload(*header, payload, state)
                                                  : std::nullopt;
    if (!update) {
      break;
    }
    state.enclosure_id = header->enclosure_id;
    apply_update(*update, state);
    log = log.subspan(get_record_bytes(*header));
  }
  return state.history ? std::optional(std::move(state)) : std::nullopt;
}

}  // namespace dyad::enclosure
