// Keyed records: opaque (table, key) -> value pairs in the enclosure's store, which a transaction
// changes together with the reservations. See "Keyed records" in docs/enclosure.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/status.h"

namespace dyad {

// common/config/record_tables.h names the tables.
enum class RecordTable : uint8_t;

// Each controller has the tables below this one in memory. It reads the others on demand.
constexpr RecordTable first_on_demand_table{128};
// No transaction may change it. Its keys are qualified keys, and so one byte longer.
constexpr RecordTable enclosure_record_table{255};

constexpr size_t max_record_key_bytes = 254;
constexpr size_t max_record_value_bytes = 256 * kib;
// Of all tables of each kind, as RecordSet::count_bytes counts them.
constexpr uint64_t max_mirrored_record_bytes = 24 * mib;
constexpr uint64_t max_on_demand_record_bytes = 80 * mib;

// A *qualified key* is the table's byte followed by the key.
std::string qualify_key(RecordTable table, std::string_view key);
bool is_mirrored_key(std::string_view qualified_key);

// By qualified key. A change without a value erases the record, if it exists.
using RecordChanges = std::map<std::string, std::optional<std::string>, std::less<>>;

// Fails if a key or a value is beyond its limits.
Status check_record_changes(const RecordChanges& changes);

// A view into a RecordSet, valid until that set changes or is destroyed.
struct KeyedRecord {
  std::string_view key;
  std::string_view value;

  bool operator==(const KeyedRecord&) const = default;
};

// Selects keys of one table. Keys compare as unsigned bytes.
struct RecordRange {
  std::string begin_key;
  std::string end_key;  // Exclusive. Empty: the end of the table.
  uint32_t max_count = UINT32_MAX;
  bool is_descending = false;  // max_count then selects the last records.
};

// Returns the range of all keys that begin with `prefix`.
RecordRange make_prefix_range(std::string prefix);

// A sorted set of records. It is a list of immutable chunks, which copies share: a copy costs one
// pointer for each 8 KiB, a change rewrites one chunk, and another thread may read a copy.
//
// - The qualified keys are strictly ascending, within and across chunks. No chunk is empty.
// - A chunk holds its records in the encoded form: the qualified key's length (16 bits), the
//   value's length (32 bits), the qualified key and the value.
class RecordSet {
 public:
  std::optional<std::string_view> find_value(RecordTable table, std::string_view key) const;
  std::vector<KeyedRecord> list_records(RecordTable table, const RecordRange& range = {}) const;
  // Takes time in proportion to the number of chunks in the range.
  size_t count_records(RecordTable table, const RecordRange& range = {}) const;

  // Calls `visitor` in key order for each key of `table` whose value differs from `previous`, with
  // nullopt for a record that either set lacks. It skips the chunks that the sets share.
  using DifferenceVisitor =
      absl::FunctionRef<void(std::string_view key, std::optional<std::string_view> previous_value,
                             std::optional<std::string_view> value)>;
  void visit_differences(const RecordSet& previous, RecordTable table,
                         DifferenceVisitor visitor) const;
  bool has_same_table(const RecordSet& other, RecordTable table) const;

  // The rest is for the stores, and uses qualified keys.
  std::optional<std::string_view> find_qualified_key(std::string_view qualified_key) const;
  void visit_records(absl::FunctionRef<void(const KeyedRecord&)> visitor) const;
  // `changes` has passed check_record_changes.
  void apply_changes(const RecordChanges& changes);
  bool is_empty() const { return chunks_.empty(); }
  // Returns the encoded size of the mirrored tables, or of the others, after `changes`.
  uint64_t count_bytes(bool is_mirrored, const RecordChanges& changes = {}) const;

  // Their concatenation is the encoded set. With `is_mirrored_only`, it omits the other tables.
  std::vector<std::string_view> list_encoded_pieces(bool is_mirrored_only) const;
  std::string encode_records(bool is_mirrored_only) const;
  static StatusOr<RecordSet> decode_records(std::string_view encoded);

  bool operator==(const RecordSet& other) const;
  void check_invariants() const;

  class Builder;

 private:
  struct Chunk {
    std::string bytes;
    std::vector<uint32_t> offsets;  // Of each record.

    KeyedRecord get_record(size_t index) const;
  };
  using Chunks = std::vector<std::shared_ptr<const Chunk>>;

  // The end of the set is {chunks_.size(), 0}.
  struct Position {
    size_t chunk_index = 0;
    size_t record_index = 0;

    auto operator<=>(const Position&) const = default;
  };

  KeyedRecord get_record(const Position& position) const;
  Position get_successor(const Position& position) const;
  Position find_lower_bound(std::string_view qualified_key) const;
  std::pair<Position, Position> find_range(RecordTable table, const RecordRange& range) const;
  // Rewrites the chunk that `change` belongs to, and returns the first change beyond that chunk.
  RecordChanges::const_iterator rewrite_chunk(RecordChanges::const_iterator change,
                                              RecordChanges::const_iterator end);

  Chunks chunks_;
  std::array<uint64_t, 2> encoded_bytes_{};  // Indexed by is_mirrored_key.
};

// Builds a set from records in ascending order.
class RecordSet::Builder {
 public:
  // Fails if `record`, whose key is qualified, is out of order or beyond the limits.
  Status add_record(const KeyedRecord& record);
  RecordSet take_set();

 private:
  friend class RecordSet;

  void append_record(const KeyedRecord& record);
  void finish_chunk();

  RecordSet set_;
  Chunk chunk_;
};

}  // namespace dyad
