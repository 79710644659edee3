#include "controller/store/journal_stream/segment_list.h"

#include <set>

#include "common/base/check.h"
#include "common/base/log.h"
#include "controller/store/stripe/unit_state.h"

namespace dyad::journal_stream {
namespace {

constexpr uint32_t min_used_segment_limit = 4;
constexpr uint32_t copy_entry_count = 2;
// Writes wait only for a root that names a new segment. Summaries and releases share the next one.
constexpr Duration root_delay = 50ms;
// A page's record takes up to two pages on each of three columns.
constexpr uint64_t max_record_segment_bytes = 6 * page_bytes;

}  // namespace

std::optional<std::vector<StoredSegment>> decode_journal_section(Bytes input) {
  std::vector<StoredSegment> entries;
  std::set<SegmentId> ids;
  while (const auto entry = take_struct<StoredSegment>(input)) {
    if (entry->id == 0 || entry->id > max_segment_id || entry->nonce == 0 ||
        entry->summarized_end_offset > max_unit_bytes || !ids.insert(entry->id).second) {
      return std::nullopt;
    }
    entries.push_back(*entry);
  }
  return input.empty() ? std::optional(std::move(entries)) : std::nullopt;
}

SegmentList::SegmentList(StoreContext& context, SegmentPool& pool, RootCommitter& root,
                         const JournalStreamOptions& options)
    : context(context),
      pool(pool),
      options(options),
      limits(context.get_geometry()),
      root_(root),
      max_entry_count_(root.get_max_section_bytes(RootSection::journal) / sizeof(StoredSegment)),
      root_timer_(context.reactor.create_timer([&context] { context.condition.notify(); })),
      tasks_(context.condition) {
  CHECK_GE(max_entry_count_,
           get_reserved_entry_count() + options.frontier_segment_count + min_used_segment_limit);
}

void SegmentList::open() {
  const auto entries = decode_journal_section(view_bytes(root_.get_section(RootSection::journal)));
  if (!entries) {
    log_error("partition {}: the root's journal section is malformed", context.assignment.id);
    damage_wait_.emplace(context, WaitCause::damaged_metadata);
    return;
  }
  for (const StoredSegment& entry : *entries) {
    segments_.push_back(std::make_shared<JournalSegment>(
        JournalSegment{.stored = entry, .has_groups = entry.summarized_group_count > 0}));
  }
  tasks_.spawn(extend_frontier());
  tasks_.spawn(commit_roots());
}

SegmentHandle SegmentList::find_segment(SegmentId id) const {
  const auto segment = std::ranges::find(
      segments_, id, [](const SegmentHandle& candidate) { return candidate->stored.id; });
  return segment != segments_.end() ? *segment : nullptr;
}

std::optional<SegmentIdentity> SegmentList::find_identity(const JournalSegment& segment) const {
  const auto layout = pool.find_layout(segment.stored.id);
  return layout ? std::optional(SegmentIdentity{*layout, segment.stored.nonce}) : std::nullopt;
}

bool SegmentList::is_degraded(const JournalSegment& segment) const {
  const std::optional<SegmentLayout> layout =
      context.assignment.is_degraded ? pool.find_layout(segment.stored.id) : std::nullopt;
  return segment.is_due_for_renewal || (layout && find_missing_columns(context, *layout).any());
}

bool SegmentList::can_open_segment(bool is_for_copies) const {
  return frontier_count_ > 0 && (is_for_copies || !has_only_copy_entries()) &&
         segments_[segments_.size() - frontier_count_]->state == JournalSegment::State::frontier;
}

SegmentHandle SegmentList::open_segment() {
  CHECK(can_open_segment(/*is_for_copies=*/true));
  const SegmentHandle& segment = segments_[segments_.size() - frontier_count_];
  segment->state = JournalSegment::State::open;
  --frontier_count_;
  context.condition.notify();
  return segment;
}

void SegmentList::close_segment(JournalSegment& segment) {
  CHECK(segment.state == JournalSegment::State::open);
  segment.state = JournalSegment::State::closed;
  segment.shrink_index();
  pool.close_segment(segment.stored.id);
  ++closed_count_;
  note_index_change();
}

void SegmentList::close_degraded_frontier() {
  if (frontier_count_ == options.frontier_segment_count &&
      segments_.back()->state == JournalSegment::State::frontier &&
      can_open_segment(/*is_for_copies=*/false) &&
      std::ranges::any_of(std::span(segments_).last(frontier_count_),
                          [this](const SegmentHandle& segment) { return is_degraded(*segment); })) {
    close_segment(*open_segment());
  }
}

void SegmentList::release_segments(std::span<const SegmentHandle> released_segments) {
  for (const SegmentHandle& segment : released_segments) {
    CHECK(segment->state == JournalSegment::State::closed);
    segment->state = JournalSegment::State::released;
    std::erase(segments_, segment);
  }
  note_index_change();
  publish_section();
  if (!adoption_policy.is_space_ample()) {
    root_timer_->cancel();  // Writes may be waiting for the segments.
  }
  for (const SegmentHandle& segment : released_segments) {
    if (segment->stored.has_adopted_pages != 0) {
      pool.convert_segment(segment->stored.id);
    } else {
      pool.release_segment(segment->stored.id);
    }
  }
}

void SegmentList::publish_section() {
  std::string section;
  for (const SegmentHandle& segment : segments_) {
    append_struct(section, segment->stored);
  }
  root_.publish_section(RootSection::journal, std::move(section));
  needs_root_ = true;
  if (!root_timer_->is_pending()) {
    root_timer_->start(root_delay);
  }
  context.condition.notify();
}

uint64_t SegmentList::get_segment_bytes() const {
  return uint64_t{limits.unit_bytes} * context.get_geometry().data_width;
}

uint32_t SegmentList::estimate_segment_count(uint64_t record_count) const {
  return divide_round_up(record_count * max_record_segment_bytes, get_segment_bytes());
}

uint32_t SegmentList::count_used_segments() const {
  return std::ranges::count_if(segments_, &JournalSegment::has_groups);
}

uint32_t SegmentList::get_root_headroom() const {
  return subtract_saturating(max_entry_count_, segments_.size() + get_reserved_entry_count());
}

uint32_t SegmentList::get_max_used_segment_count() const {
  return std::clamp<uint64_t>(
      options.max_length_bytes / get_segment_bytes(), min_used_segment_limit,
      max_entry_count_ - get_reserved_entry_count() - options.frontier_segment_count);
}

bool SegmentList::is_out_of_space() const {
  return is_section_damaged() || has_only_copy_entries() ||
         (frontier_count_ == 0 && context.is_waiting_for(WaitCause::no_space));
}

bool SegmentList::has_only_copy_entries() const {
  return segments_.size() - frontier_count_ + copy_entry_count >= max_entry_count_;
}

Task<> SegmentList::extend_frontier() {
  while (true) {
    co_await context.condition.wait_until([this] {
      return frontier_count_ < options.frontier_segment_count &&
             segments_.size() < max_entry_count_;
    });
    const SegmentLayout layout = co_await pool.allocate_segment(StreamKind::journal);
    const SegmentHandle& segment = segments_.emplace_back(std::make_shared<JournalSegment>());
    segment->stored = {.nonce = context.reactor.generate_id(), .id = layout.id};
    segment->state = JournalSegment::State::proposed;
    ++frontier_count_;
    publish_section();
  }
}

Task<> SegmentList::commit_roots() {
  while (true) {
    co_await context.condition.wait_until([this] {
      return needs_root_ &&
             (!root_timer_->is_pending() ||
              (frontier_count_ > 0 && segments_.back()->state == JournalSegment::State::proposed));
    });
    needs_root_ = false;
    root_timer_->cancel();
    // A proposed segment is neither opened nor released during the commit.
    std::vector<SegmentHandle> proposed_segments;
    for (const SegmentHandle& segment : std::span(segments_).last(frontier_count_)) {
      if (segment->state == JournalSegment::State::proposed) {
        proposed_segments.push_back(segment);
      }
    }
    co_await root_.commit_root();
    for (const SegmentHandle& segment : proposed_segments) {
      segment->state = JournalSegment::State::frontier;
    }
    context.condition.notify();
  }
}

void SegmentList::check_invariants() const {
  DCHECK_LE(frontier_count_, options.frontier_segment_count);
  for (size_t index = 0; index < segments_.size(); ++index) {
    using enum JournalSegment::State;
    const JournalSegment& segment = *segments_[index];
    DCHECK(segment.state != released);
    DCHECK_EQ(segment.state == proposed || segment.state == frontier,
              index >= segments_.size() - frontier_count_);
    DCHECK(!segment.stored.is_sealed || segment.unsummarized_groups.empty());
  }
}

}  // namespace dyad::journal_stream
