#include "common/config/record_fields.h"

#include <algorithm>

#include "common/format/features.h"
#include "common/reservations/state.h"

namespace dyad {
namespace {

constexpr std::string_view takeover_counter_name = "takeovers";

std::vector<uint64_t> list_request_ids(const wire::ArrayConfig& config, const RecordSet& records) {
  std::vector<uint64_t> request_ids;
  Bytes input = view_bytes(records.find_value(RecordTable::recent_requests, "").value_or(""));
  while (const auto request_id = take_struct<uint64_t>(input)) {
    request_ids.push_back(*request_id);
  }
  request_ids.insert(request_ids.end(), config.recent_request_ids().begin(),
                     config.recent_request_ids().end());
  const auto kept_count = std::min<ptrdiff_t>(std::ssize(request_ids), max_recent_request_count);
  return {request_ids.end() - kept_count, request_ids.end()};
}

void visit_stored_volumes(wire::ArrayConfig& config,
                          absl::FunctionRef<void(wire::VolumeConfig&)> visitor) {
  std::ranges::for_each(*config.mutable_volumes(), visitor);
  if (config.has_store()) {
    std::ranges::for_each(*config.mutable_store()->mutable_deleted_volumes(), visitor);
  }
}

void move_host_reservations(wire::ArrayConfig& config, RecordEditor& records) {
  std::map<std::string, std::string> stored_states;
  for (const auto& [key, state] :
       records.get_records().list_records(RecordTable::host_reservations)) {
    stored_states.emplace_hint(stored_states.end(), key, state);
  }
  visit_stored_volumes(config, [&](wire::VolumeConfig& volume) {
    if (volume.host_reservations().empty()) {
      return;
    }
    const auto stored = stored_states.extract(encode_record_key({volume.id()}));
    if (!stored || stored.mapped() != volume.host_reservations()) {
      set_host_reservations(records, volume.id(), volume.host_reservations());
    }
    volume.clear_host_reservations();
  });
  for (const auto& [key, state] : stored_states) {
    records.erase_record(RecordTable::host_reservations, key);
  }
}

}  // namespace

uint64_t get_takeover_count(const wire::ArrayConfig& config, const RecordSet& records) {
  return config.takeover_count() + get_counter(records, takeover_counter_name);
}

void increment_takeover_count(RecordEditor& records) {
  records.set_counter(takeover_counter_name,
                      get_counter(records.get_records(), takeover_counter_name) + 1);
}

bool is_request_applied(const wire::ArrayConfig& config, const RecordSet& records,
                        uint64_t request_id) {
  return std::ranges::count(list_request_ids(config, records), request_id) > 0;
}

void record_request(wire::ArrayConfig& config, uint64_t request_id) {
  config.add_recent_request_ids(request_id);
}

void set_host_reservations(RecordEditor& records, VolumeId volume_id, std::string state) {
  records.put_record(RecordTable::host_reservations, encode_record_key({volume_id}),
                     std::move(state));
}

Status load_host_reservations(const RecordSet& previous_records, const RecordSet& records,
                              wire::ArrayConfig& config) {
  std::map<uint64_t, std::string_view> states;  // By volume ID.
  Status status;
  records.visit_differences(
      previous_records, RecordTable::host_reservations,
      [&](auto key, auto /*previous_state*/, auto state) {
        states[decode_record_key(key).value_or(0)] = state.value_or("");
        status.Update(decode_host_reservations(view_bytes(state.value_or(""))).status());
      });
  visit_stored_volumes(config, [&](wire::VolumeConfig& volume) {
    if (const auto entry = states.find(volume.id()); entry != states.end()) {
      volume.set_host_reservations(std::string(entry->second));
    }
  });
  return status;
}

void place_record_fields(wire::ArrayConfig& config, RecordEditor& records) {
  const uint64_t takeover_count = get_takeover_count(config, records.get_records());
  const std::vector<uint64_t> request_ids = list_request_ids(config, records.get_records());
  if (!has_feature(config.format_level(), Feature::store)) {
    config.set_takeover_count(takeover_count);
    config.mutable_recent_request_ids()->Assign(request_ids.begin(), request_ids.end());
    return;
  }
  // Once the counter exists, a takeover needs no room in the tables.
  if (config.takeover_count() > 0 ||
      !records.get_records().find_value(RecordTable::counters, takeover_counter_name)) {
    records.set_counter(takeover_counter_name, takeover_count);
  }
  if (!config.recent_request_ids().empty()) {
    records.put_record(RecordTable::recent_requests, "",
                       std::string(view_text(std::as_bytes(std::span(request_ids)))));
  }
  config.clear_takeover_count();
  config.clear_recent_request_ids();
  move_host_reservations(config, records);
}

}  // namespace dyad
