// The allocation map is a radix tree that gives each page of a volume a state. Only a `mixed` slot
// has a child, so a discard of any length changes at most two nodes of each level.
#pragma once

#include <array>
#include <compare>

#include "common/format/metadata_layout.h"

namespace dyad {

enum class PageState : uint8_t {
  zero,         // It reads as zeros, whatever the drive holds.
  discarded,    // As `zero`, and its drive space has yet to be deallocated.
  unverified,   // It reads as the drive's data, and has no entry.
  checksummed,  // It must match its entry.
  damaged,      // As `checksummed`, and it is known to have lost sectors.
  unknown,      // Both copies of its node were destroyed, so all its sectors are lost.
  mixed,        // The child node has the states.
};

constexpr bool reads_as_zeros(PageState state) { return state <= PageState::discarded; }
constexpr bool has_entry(PageState state) {
  return state == PageState::checksummed || state == PageState::damaged;
}

struct StateRun {
  PageRange pages;
  PageState state = PageState::zero;

  bool operator==(const StateRun&) const = default;
};

// Appends `run`, or extends the last of `runs`. It must not begin before that one, and may overlap
// it only if their states are equal.
void append_run(std::vector<StateRun>& runs, StateRun run);

// Orders the versions of a node.
struct MapSequence {
  uint64_t epoch;
  uint64_t update_count;

  auto operator<=>(const MapSequence&) const = default;
};

// The stored form of one node.
class MapNode {
 public:
  PageState get_state(uint32_t slot) const;
  // Returns whether the state changed.
  bool set_state(uint32_t slot, PageState state);
  // Makes this a new node in which every slot has `state`.
  void reset_states(PageState state);
  // Returns the first slot after `slot` that has another state, or map_fanout.
  uint32_t find_run_end(uint32_t slot) const;
  // Returns the state of this node's slot in its parent.
  PageState summarize_states() const {
    return find_run_end(0) == map_fanout ? get_state(0) : PageState::mixed;
  }

  MapSequence get_sequence() const { return sequence_; }
  // Sets the sequence and the checksum. `seed` is the CRC32C of the volume's UUID.
  void seal(uint32_t seed, MapNodeId id, MapSequence sequence);
  // Checks the checksum, and that every state is legal at the node's level.
  bool is_valid(uint32_t seed, MapNodeId id) const;

 private:
  static constexpr uint32_t word_bits = 64;
  using BitPlane = std::array<uint64_t, map_fanout / word_bits>;

  // Returns a bit for each of the word's slots, set if it has `state`.
  uint64_t match_state(size_t word_index, PageState state) const;
  uint32_t compute_checksum(uint32_t seed, MapNodeId id) const;

  std::array<BitPlane, 3> planes_;  // Plane i holds bit i of each slot's state.
  MapSequence sequence_;
  std::array<uint32_t, 27> reserved_;
  uint32_t checksum_;
};
static_assert(sizeof(MapNode) == sector_bytes && WireStruct<MapNode>);

}  // namespace dyad
