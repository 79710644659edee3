#include "common/format/record_set.h"

#include <algorithm>

#include "common/base/check.h"

namespace dyad {
namespace {

constexpr size_t target_chunk_bytes = 8 * kib;
constexpr size_t keyed_record_header_bytes = sizeof(uint16_t) + sizeof(uint32_t);

size_t count_encoded_bytes(std::string_view key, std::string_view value) {
  return keyed_record_header_bytes + key.size() + value.size();
}

// Removes a record from the front of `input`. Returns nullopt if `input` is too short.
std::optional<KeyedRecord> take_keyed_record(Bytes& input) {
  const auto key_bytes = take_struct<uint16_t>(input);
  const auto value_bytes = take_struct<uint32_t>(input);
  if (!key_bytes || !value_bytes || size_t{*key_bytes} + *value_bytes > input.size()) {
    return std::nullopt;
  }
  const KeyedRecord record{.key = view_text(input.first(*key_bytes)),
                           .value = view_text(input.subspan(*key_bytes, *value_bytes))};
  input = input.subspan(size_t{*key_bytes} + *value_bytes);
  return record;
}

Status check_record_size(std::string_view qualified_key, size_t value_bytes) {
  const size_t max_bytes =
      max_record_key_bytes +
      (qualified_key.starts_with(static_cast<char>(enclosure_record_table)) ? 2 : 1);
  if (qualified_key.empty() || qualified_key.size() > max_bytes) {
    return make_input_error("a record's table and key have {} bytes, expected 1 to {}",
                            qualified_key.size(), max_bytes);
  }
  if (value_bytes > max_record_value_bytes) {
    return make_input_error("a record's value_bytes={} exceeds max_record_value_bytes={}",
                            value_bytes, max_record_value_bytes);
  }
  return {};
}

}  // namespace

std::string qualify_key(RecordTable table, std::string_view key) {
  return std::string(1, static_cast<char>(table)).append(key);
}

bool is_mirrored_key(std::string_view qualified_key) {
  return RecordTable{static_cast<uint8_t>(qualified_key.front())} < first_on_demand_table;
}

Status check_record_changes(const RecordChanges& changes) {
  for (const auto& [key, value] : changes) {
    RETURN_IF_ERROR(check_record_size(key, value ? value->size() : 0));
  }
  return {};
}

RecordRange make_prefix_range(std::string prefix) {
  std::string end_key = prefix.substr(0, prefix.find_last_not_of('\xff') + 1);
  if (!end_key.empty()) {
    end_key.back() = static_cast<char>(static_cast<uint8_t>(end_key.back()) + 1);
  }
  return {.begin_key = std::move(prefix), .end_key = std::move(end_key)};
}

KeyedRecord RecordSet::Chunk::get_record(size_t index) const {
  Bytes input = view_bytes(bytes).subspan(offsets[index]);
  return *take_keyed_record(input);
}

KeyedRecord RecordSet::get_record(const Position& position) const {
  return chunks_[position.chunk_index]->get_record(position.record_index);
}

RecordSet::Position RecordSet::get_successor(const Position& position) const {
  return position.record_index + 1 < chunks_[position.chunk_index]->offsets.size()
             ? Position{position.chunk_index, position.record_index + 1}
             : Position{position.chunk_index + 1, 0};
}

RecordSet::Position RecordSet::find_lower_bound(std::string_view qualified_key) const {
  const auto chunk = std::ranges::lower_bound(chunks_, qualified_key, {}, [](const auto& entry) {
    return entry->get_record(entry->offsets.size() - 1).key;
  });
  if (chunk == chunks_.end()) {
    return {.chunk_index = chunks_.size()};
  }
  const std::vector<uint32_t>& offsets = (*chunk)->offsets;
  const auto offset =
      std::ranges::lower_bound(offsets, qualified_key, {}, [&](const uint32_t& entry) {
        return (*chunk)->get_record(static_cast<size_t>(&entry - offsets.data())).key;
      });
  return {.chunk_index = static_cast<size_t>(chunk - chunks_.begin()),
          .record_index = static_cast<size_t>(offset - offsets.begin())};
}

std::pair<RecordSet::Position, RecordSet::Position> RecordSet::find_range(
    RecordTable table, const RecordRange& range) const {
  const Position begin = find_lower_bound(qualify_key(table, range.begin_key));
  const Position end = find_lower_bound(
      qualify_key(table, range.end_key.empty() ? std::string(max_record_key_bytes + 2, '\xff')
                                               : range.end_key));
  return {begin, std::max(begin, end)};
}

std::optional<std::string_view> RecordSet::find_qualified_key(
    std::string_view qualified_key) const {
  const Position position = find_lower_bound(qualified_key);
  if (position.chunk_index == chunks_.size()) {
    return std::nullopt;
  }
  const KeyedRecord record = get_record(position);
  return record.key == qualified_key ? std::optional(record.value) : std::nullopt;
}

std::optional<std::string_view> RecordSet::find_value(RecordTable table,
                                                      std::string_view key) const {
  return find_qualified_key(qualify_key(table, key));
}

std::vector<KeyedRecord> RecordSet::list_records(RecordTable table,
                                                 const RecordRange& range) const {
  std::vector<KeyedRecord> records;
  for (auto [begin, end] = find_range(table, range);
       begin < end && records.size() < range.max_count;) {
    if (range.is_descending) {
      if (end.record_index == 0) {
        end.record_index = chunks_[--end.chunk_index]->offsets.size();
      }
      records.push_back(chunks_[end.chunk_index]->get_record(--end.record_index));
    } else {
      records.push_back(get_record(begin));
      begin = get_successor(begin);
    }
    records.back().key.remove_prefix(1);
  }
  return records;
}

size_t RecordSet::count_records(RecordTable table, const RecordRange& range) const {
  const auto [begin, end] = find_range(table, range);
  size_t count = end.record_index;
  for (size_t index = begin.chunk_index; index < end.chunk_index; ++index) {
    count += chunks_[index]->offsets.size();
  }
  return std::min<size_t>(count - begin.record_index, range.max_count);
}

void RecordSet::visit_differences(const RecordSet& previous, RecordTable table,
                                  DifferenceVisitor visitor) const {
  auto [old_position, old_end] = previous.find_range(table, {});
  auto [position, end] = find_range(table, {});
  while (old_position < old_end || position < end) {
    const bool has_both = old_position < old_end && position < end;
    if (has_both && old_position.record_index == position.record_index &&
        previous.chunks_[old_position.chunk_index] == chunks_[position.chunk_index]) {
      old_position = {.chunk_index = old_position.chunk_index + 1};
      position = {.chunk_index = position.chunk_index + 1};
      continue;
    }
    const KeyedRecord old_record =
        old_position < old_end ? previous.get_record(old_position) : KeyedRecord();
    const KeyedRecord record = position < end ? get_record(position) : KeyedRecord();
    const std::string_view key =
        has_both ? std::min(old_record.key, record.key) : std::max(old_record.key, record.key);
    const auto old_value = old_record.key == key ? std::optional(old_record.value) : std::nullopt;
    const auto value = record.key == key ? std::optional(record.value) : std::nullopt;
    if (old_value != value) {
      visitor(key.substr(1), old_value, value);
    }
    old_position = old_value ? previous.get_successor(old_position) : old_position;
    position = value ? get_successor(position) : position;
  }
}

bool RecordSet::has_same_table(const RecordSet& other, RecordTable table) const {
  bool is_same = true;
  visit_differences(other, table, [&](auto&&...) { is_same = false; });
  return is_same;
}

void RecordSet::visit_records(absl::FunctionRef<void(const KeyedRecord&)> visitor) const {
  for (const auto& chunk : chunks_) {
    for (size_t index = 0; index < chunk->offsets.size(); ++index) {
      visitor(chunk->get_record(index));
    }
  }
}

void RecordSet::apply_changes(const RecordChanges& changes) {
  for (auto change = changes.begin(); change != changes.end();) {
    change = rewrite_chunk(change, changes.end());
  }
}

RecordChanges::const_iterator RecordSet::rewrite_chunk(RecordChanges::const_iterator change,
                                                       RecordChanges::const_iterator end) {
  // A small chunk merges with its successor, so erasures leave no sequence of small chunks.
  const size_t first_index =
      std::min(find_lower_bound(change->first).chunk_index, subtract_saturating(chunks_.size(), 1));
  const bool is_small =
      !chunks_.empty() && chunks_[first_index]->bytes.size() < target_chunk_bytes / 2;
  const size_t end_index = std::min(first_index + (is_small ? 2 : 1), chunks_.size());

  Builder builder;
  const auto take_change = [&] {
    if (change->second) {
      builder.append_record({.key = change->first, .value = *change->second});
    }
    ++change;
  };
  for (size_t chunk_index = first_index; chunk_index < end_index; ++chunk_index) {
    const Chunk& chunk = *chunks_[chunk_index];
    for (size_t index = 0; index < chunk.offsets.size(); ++index) {
      const KeyedRecord record = chunk.get_record(index);
      encoded_bytes_[is_mirrored_key(record.key)] -= count_encoded_bytes(record.key, record.value);
      while (change != end && change->first < record.key) {
        take_change();
      }
      change != end && change->first == record.key ? take_change() : builder.append_record(record);
    }
  }
  while (change != end && end_index == chunks_.size()) {
    take_change();
  }

  RecordSet replacement = builder.take_set();
  encoded_bytes_[0] += replacement.encoded_bytes_[0];
  encoded_bytes_[1] += replacement.encoded_bytes_[1];
  const auto first = chunks_.begin() + static_cast<ptrdiff_t>(first_index);
  if (replacement.chunks_.size() == end_index - first_index) {
    std::ranges::move(replacement.chunks_, first);
  } else {
    chunks_.insert(chunks_.erase(first, chunks_.begin() + static_cast<ptrdiff_t>(end_index)),
                   replacement.chunks_.begin(), replacement.chunks_.end());
  }
  return change;
}

uint64_t RecordSet::count_bytes(bool is_mirrored, const RecordChanges& changes) const {
  uint64_t total_bytes = encoded_bytes_[is_mirrored];
  for (const auto& [key, value] : changes) {
    if (is_mirrored_key(key) == is_mirrored) {
      const std::optional<std::string_view> old_value = find_qualified_key(key);
      total_bytes += value ? count_encoded_bytes(key, *value) : 0;
      total_bytes -= old_value ? count_encoded_bytes(key, *old_value) : 0;
    }
  }
  return total_bytes;
}

std::vector<std::string_view> RecordSet::list_encoded_pieces(bool is_mirrored_only) const {
  std::vector<std::string_view> pieces;
  uint64_t remaining_bytes = encoded_bytes_[1] + (is_mirrored_only ? 0 : encoded_bytes_[0]);
  for (auto chunk = chunks_.begin(); remaining_bytes > 0; ++chunk) {
    pieces.push_back(std::string_view((*chunk)->bytes).substr(0, remaining_bytes));
    remaining_bytes -= pieces.back().size();
  }
  return pieces;
}

std::string RecordSet::encode_records(bool is_mirrored_only) const {
  std::string encoded;
  encoded.reserve(encoded_bytes_[1] + (is_mirrored_only ? 0 : encoded_bytes_[0]));
  for (const std::string_view piece : list_encoded_pieces(is_mirrored_only)) {
    encoded += piece;
  }
  return encoded;
}

StatusOr<RecordSet> RecordSet::decode_records(std::string_view encoded) {
  Builder builder;
  for (Bytes input = view_bytes(encoded); !input.empty();) {
    const std::optional<KeyedRecord> record = take_keyed_record(input);
    if (!record) {
      return make_input_error("the last record of {} encoded bytes is truncated", encoded.size());
    }
    RETURN_IF_ERROR(builder.add_record(*record));
  }
  return builder.take_set();
}

bool RecordSet::operator==(const RecordSet& other) const {
  return chunks_ == other.chunks_ || encode_records(/*is_mirrored_only=*/false) ==
                                         other.encode_records(/*is_mirrored_only=*/false);
}

void RecordSet::check_invariants() const {
  DCHECK(std::ranges::none_of(chunks_, [](const auto& chunk) { return chunk->offsets.empty(); }));
  std::array<uint64_t, 2> encoded_bytes{};
  std::string_view previous_key;
  visit_records([&](const KeyedRecord& record) {
    DCHECK(previous_key < record.key);
    previous_key = record.key;
    encoded_bytes[is_mirrored_key(record.key)] += count_encoded_bytes(record.key, record.value);
  });
  DCHECK(encoded_bytes == encoded_bytes_);
}

Status RecordSet::Builder::add_record(const KeyedRecord& record) {
  RETURN_IF_ERROR(check_record_size(record.key, record.value.size()));
  if (!chunk_.offsets.empty() && record.key <= chunk_.get_record(chunk_.offsets.size() - 1).key) {
    return make_input_error("the keys of the records are not strictly ascending");
  }
  append_record(record);
  return {};
}

void RecordSet::Builder::append_record(const KeyedRecord& record) {
  const size_t record_bytes = count_encoded_bytes(record.key, record.value);
  if (chunk_.bytes.size() + record_bytes > target_chunk_bytes) {
    finish_chunk();
  }
  chunk_.offsets.push_back(static_cast<uint32_t>(chunk_.bytes.size()));
  chunk_.bytes.append(view_text(view_struct(static_cast<uint16_t>(record.key.size()))))
      .append(view_text(view_struct(static_cast<uint32_t>(record.value.size()))))
      .append(record.key)
      .append(record.value);
  set_.encoded_bytes_[is_mirrored_key(record.key)] += record_bytes;
}

// The copy has no spare capacity, and chunk_ keeps its own for the next chunk.
void RecordSet::Builder::finish_chunk() {
  if (!chunk_.offsets.empty()) {
    set_.chunks_.push_back(std::make_shared<const Chunk>(chunk_));
    chunk_.bytes.clear();
    chunk_.offsets.clear();
  }
}

RecordSet RecordSet::Builder::take_set() {
  finish_chunk();
  return std::exchange(set_, {});
}

}  // namespace dyad
