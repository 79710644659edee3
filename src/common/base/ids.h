#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

namespace dyad {

// A controller's position in the chassis.
enum class Slot : uint8_t { a = 0, b = 1 };
constexpr std::array all_slots{Slot::a, Slot::b};

constexpr size_t to_index(Slot slot) { return static_cast<size_t>(slot); }
constexpr Slot to_slot(size_t index) { return index == 0 ? Slot::a : Slot::b; }
constexpr Slot get_partner(Slot slot) { return slot == Slot::a ? Slot::b : Slot::a; }
constexpr std::string_view to_string(Slot slot) { return slot == Slot::a ? "a" : "b"; }

using VolumeId = uint32_t;       // Never reused.
using HostId = uint32_t;         // Never reused.
using Epoch = uint32_t;          // Rises with each change of a volume's owner.
using Lsn = uint64_t;            // A record's position in its volume's log. The first is 1.
using BootId = uint64_t;         // Random, for one run of a controller process.
using CacheId = uint64_t;        // Random, for the life of a cache file.
using SessionId = uint64_t;      // Random, for one mirror session.
using AssociationId = uint64_t;  // Random, for one host's connections through one portal.

constexpr VolumeId system_volume_id = 0;

}  // namespace dyad
