#include "common/format/map_node.h"

#include "common/base/checksum.h"

namespace dyad {
namespace {

// Returns the word of a plane whose slots all have `state`.
uint64_t repeat_state_bit(PageState state, size_t plane_index) {
  return (static_cast<uint32_t>(state) >> plane_index & 1) != 0 ? ~uint64_t{0} : 0;
}

}  // namespace

void append_run(std::vector<StateRun>& runs, StateRun run) {
  if (!runs.empty() && runs.back().state == run.state && runs.back().pages.end >= run.pages.first) {
    runs.back().pages.end = std::max(runs.back().pages.end, run.pages.end);
  } else {
    runs.push_back(run);
  }
}

PageState MapNode::get_state(uint32_t slot) const {
  uint64_t state = 0;
  for (size_t index = 0; index < planes_.size(); ++index) {
    state |= (planes_[index][slot / word_bits] >> slot % word_bits & 1) << index;
  }
  return static_cast<PageState>(state);
}

bool MapNode::set_state(uint32_t slot, PageState state) {
  if (get_state(slot) == state) {
    return false;
  }
  const uint64_t slot_bit = uint64_t{1} << slot % word_bits;
  for (size_t index = 0; index < planes_.size(); ++index) {
    uint64_t& word = planes_[index][slot / word_bits];
    word = (word & ~slot_bit) | (repeat_state_bit(state, index) & slot_bit);
  }
  return true;
}

void MapNode::reset_states(PageState state) {
  *this = {};
  for (size_t index = 0; index < planes_.size(); ++index) {
    planes_[index].fill(repeat_state_bit(state, index));
  }
}

uint32_t MapNode::find_run_end(uint32_t slot) const {
  const PageState state = get_state(slot);
  for (; slot < map_fanout; slot += word_bits - slot % word_bits) {
    if (const uint64_t others = ~match_state(slot / word_bits, state) >> slot % word_bits) {
      return slot + std::countr_zero(others);
    }
  }
  return map_fanout;
}

void MapNode::seal(uint32_t seed, MapNodeId id, MapSequence sequence) {
  sequence_ = sequence;
  reserved_ = {};
  checksum_ = compute_checksum(seed, id);
}

bool MapNode::is_valid(uint32_t seed, MapNodeId id) const {
  constexpr auto unassigned_state = static_cast<PageState>(7);
  uint64_t illegal_slots = 0;
  for (size_t word_index = 0; word_index < map_fanout / word_bits; ++word_index) {
    illegal_slots |= match_state(word_index, unassigned_state);
    illegal_slots |= id.level == 0 ? match_state(word_index, PageState::mixed) : 0;
  }
  return illegal_slots == 0 && checksum_ == compute_checksum(seed, id);
}

uint64_t MapNode::match_state(size_t word_index, PageState state) const {
  uint64_t differences = 0;
  for (size_t index = 0; index < planes_.size(); ++index) {
    differences |= planes_[index][word_index] ^ repeat_state_bit(state, index);
  }
  return ~differences;
}

uint32_t MapNode::compute_checksum(uint32_t seed, MapNodeId id) const {
  const std::array<uint64_t, 2> binding{id.level, id.index};
  return compute_crc32c(view_struct(*this).first(sector_bytes - sizeof(checksum_)),
                        compute_crc32c(view_struct(binding), seed));
}

}  // namespace dyad
