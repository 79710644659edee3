#include "common/config/record_tables.h"

#include <endian.h>

namespace dyad {

std::string encode_record_key(std::initializer_list<uint64_t> numbers) {
  std::string key;
  for (const uint64_t number : numbers) {
    key += view_text(view_struct<uint64_t>(htobe64(number)));
  }
  return key;
}

std::optional<uint64_t> decode_record_key(std::string_view key, size_t index) {
  Bytes input = view_bytes(key).subspan(std::min(index * sizeof(uint64_t), key.size()));
  const std::optional<uint64_t> number = take_struct<uint64_t>(input);
  return number ? std::optional(be64toh(*number)) : std::nullopt;
}

uint64_t get_counter(const RecordSet& records, std::string_view name) {
  return decode_record_key(records.find_value(RecordTable::counters, name).value_or(""))
      .value_or(0);
}

const RecordSet& RecordEditor::get_records() const {
  if (!unapplied_changes_.empty()) {
    if (!edited_records_) {
      edited_records_ = original_records_;
    }
    edited_records_->apply_changes(std::exchange(unapplied_changes_, {}));
  }
  return edited_records_ ? *edited_records_ : original_records_;
}

void RecordEditor::put_record(RecordTable table, std::string_view key, std::string value) {
  add_change(qualify_key(table, key), std::move(value));
}

void RecordEditor::erase_record(RecordTable table, std::string_view key) {
  add_change(qualify_key(table, key), std::nullopt);
}

void RecordEditor::set_counter(std::string_view name, uint64_t value) {
  put_record(RecordTable::counters, name, encode_record_key({value}));
}

// An invalid change fails the transaction.
void RecordEditor::add_change(std::string qualified_key, std::optional<std::string> value) {
  if (is_mirrored_key(qualified_key) && check_record_changes({{qualified_key, value}}).ok()) {
    unapplied_changes_[qualified_key] = value;
  }
  changes_[std::move(qualified_key)] = std::move(value);
}

}  // namespace dyad
