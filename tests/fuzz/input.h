#pragma once

#include <string>

#include "common/base/bytes.h"

namespace dyad::fuzz {

// Turns a fuzzer's bytes into decisions. A target builds valid messages, and passes their fields
// through the mutate functions, most of which calls change nothing: the first byte sets their rate.
// Exhausted input yields zeros and no mutations.
class Input {
 public:
  explicit Input(Bytes bytes) : bytes_(bytes), mutation_rate_((1 << take_index(7)) / 2) {}

  bool is_exhausted() const { return bytes_.empty(); }
  size_t get_mutation_count() const { return mutation_count_; }

  template <WireStruct T>
  T take_value() {
    const std::optional<T> value = take_struct<T>(bytes_);
    bytes_ = value ? bytes_ : Bytes();
    return value.value_or(T{});
  }

  uint32_t take_index(size_t count) {
    return (count <= 256 ? take_value<uint8_t>() : take_value<uint32_t>()) % count;
  }

  bool take_bool() { return take_index(2) == 1; }

  template <typename T>
  T choose_value(std::initializer_list<T> values) {
    return values.begin()[take_index(values.size())];
  }

  // A mutation moves `value` slightly, flips a bit, or replaces it with a number near a limit.
  template <typename T>
  T mutate_number(T value) {
    if (!should_mutate()) {
      return value;
    }
    // NOLINTNEXTLINE(bugprone-signed-char-misuse): any value will do as fuzz input.
    const auto number = static_cast<uint64_t>(value);
    const uint64_t delta = take_index(17);
    const uint64_t bit = uint64_t{1} << take_index(8 * sizeof(T));
    return static_cast<T>(choose_value<uint64_t>(
        {number + delta, number - delta, number ^ bit, delta, ~delta, bit - 1, -bit}));
  }

  void mutate_bytes(MutableBytes bytes) {
    while (!bytes.empty() && should_mutate()) {
      std::byte& byte = bytes[take_index(bytes.size())];
      byte = take_bool() ? byte ^ (std::byte{1} << take_index(8)) : take_value<std::byte>();
    }
  }

  template <WireStruct T>
  T mutate_struct(T value) {
    mutate_bytes(std::as_writable_bytes(std::span(&value, 1)));
    return value;
  }

  // May also truncate or extend `message`.
  std::string mutate_message(std::string message) {
    if (should_mutate()) {
      message.resize(take_index(message.size() + 16));
    }
    mutate_bytes(std::as_writable_bytes(std::span(message)));
    return message;
  }

 private:
  bool should_mutate() {
    const bool is_due = take_value<uint8_t>() + mutation_rate_ > UINT8_MAX;
    mutation_count_ += is_due ? 1 : 0;
    return is_due;
  }

  Bytes bytes_;
  int mutation_rate_;  // In 256ths.
  size_t mutation_count_ = 0;
};

template <WireStruct Header>
std::string encode_message(const Header& header, std::string_view payload = {}) {
  return std::string(view_text(view_struct(header))).append(payload);
}

}  // namespace dyad::fuzz
