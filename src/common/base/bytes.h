#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string_view>
#include <type_traits>

namespace dyad {

static_assert(std::endian::native == std::endian::little, "wire structs are little-endian");

using Bytes = std::span<const std::byte>;
using MutableBytes = std::span<std::byte>;

constexpr uint64_t kib = 1024;
constexpr uint64_t mib = 1024 * kib;
constexpr uint64_t gib = 1024 * mib;
constexpr uint64_t tib = 1024 * gib;

// A struct without padding, whose memory is its wire or stored format.
template <typename T>
concept WireStruct = std::has_unique_object_representations_v<T>;

template <WireStruct T>
Bytes view_struct(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

// Removes a T from the front of `input`. Returns nullopt if `input` is too short.
template <WireStruct T>
std::optional<T> take_struct(Bytes& input) {
  if (input.size() < sizeof(T)) {
    return std::nullopt;
  }
  T value;
  std::memcpy(&value, input.data(), sizeof(T));
  input = input.subspan(sizeof(T));
  return value;
}

inline Bytes view_bytes(std::string_view text) { return std::as_bytes(std::span(text)); }

inline std::string_view view_text(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

constexpr uint64_t divide_round_up(uint64_t value, uint64_t divisor) {
  return (value + divisor - 1) / divisor;
}

constexpr uint64_t round_up(uint64_t value, uint64_t multiple) {
  return divide_round_up(value, multiple) * multiple;
}

constexpr uint64_t round_down(uint64_t value, uint64_t multiple) {
  return value - value % multiple;
}

constexpr uint64_t subtract_saturating(uint64_t value, uint64_t amount) {
  return value > amount ? value - amount : 0;
}

}  // namespace dyad
