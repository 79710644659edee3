#include "controller/store/block_map/tree_edit.h"

#include "common/base/check.h"

namespace dyad {
namespace {

// Reading, validating or copying a page costs as much as merging this many records.
constexpr size_t page_record_weight = 128;
// A merge's leaves are mostly adjacent, so reading all takes fewer commands than reading those that
// are not cached, unless at most one in this many is missing.
constexpr size_t sparse_read_ratio = 16;
// The entries that one callback divides among leaves.
constexpr size_t max_planned_entry_count = 16384;

MapKey make_summary_key(const TreeNode& node) {
  const bool is_continuation = node.unwritten_pages.size() > 1;
  return make_map_key(node.reference.interval.first,
                      is_continuation ? continuation_page_tag : node.reference.height);
}

}  // namespace

Frontier TreeEdit::open_tree(const ChildReference& root) {
  return root.is_null() ? Frontier() : Frontier{{root}};
}

Task<std::vector<MapPageHandle>> TreeEdit::read_pages(std::span<const BlockPointer> pointers) {
  std::vector<MapPageHandle> pages(pointers.size());
  size_t missing_count = 0;
  for (size_t index = 0; index < pointers.size(); ++index) {
    const MapPageHandle* page = context_.cache.find_page(context_.get_page_key(pointers[index]));
    if (page != nullptr && (*page)->state == CachedMapPage::State::valid) {
      pages[index] = *page;
    } else {
      ++missing_count;
    }
  }
  if (missing_count == 0) {
    co_return pages;
  }
  const bool reads_all = missing_count * sparse_read_ratio > pointers.size();
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(pointers.size() * page_bytes);
  std::vector<PageRead> reads;
  for (size_t index = 0; index < pointers.size(); ++index) {
    if (reads_all || !pages[index]) {
      reads.push_back({pointers[index], {&buffer[index * page_bytes], page_bytes}});
    }
  }
  co_await context_.reader.read_pages(reads, cause_);
  for (const PageRead& read : reads) {
    MapPageHandle& page = pages[(read.destination.data() - buffer.get()) / page_bytes];
    if (!page) {
      page = std::make_shared<CachedMapPage>(context_.get_page_key(read.pointer));
      std::ranges::copy(read.destination, page->page.get_bytes().begin());
      context_.validate_page(*page, read.is_lost);
      co_await context_.charge_records(page_record_weight);
    }
  }
  co_return pages;
}

Task<bool> TreeEdit::expand_nodes(Frontier& frontier, std::span<const size_t> indexes) {
  std::vector<size_t> parent_indexes;
  std::vector<BlockPointer> pointers;
  for (const size_t index : indexes) {
    if (frontier[index].reference.height > 0) {
      parent_indexes.push_back(index);
      pointers.push_back(frontier[index].reference.pointer);
    }
  }
  if (pointers.empty()) {
    co_return false;
  }
  const std::vector<MapPageHandle> pages = co_await read_pages(pointers);
  Frontier expanded;
  for (size_t index = 0, page_index = 0; index < frontier.size(); ++index) {
    if (page_index == pages.size() || parent_indexes[page_index] != index) {
      expanded.push_back(std::move(frontier[index]));
      continue;
    }
    const ChildReference& parent = frontier[index].reference;
    retire_page(parent.pointer);
    const MapPage* page = pages[page_index++]->get_page(parent);
    if (page == nullptr) {
      expanded.push_back(encode_leaf({parent.interval, {}, {parent.get_lost_range()}}, 1));
      continue;
    }
    for (size_t child_index = 0; child_index < page->header.entry_count; ++child_index) {
      const ChildReference child = page->get_child(child_index);
      expanded.push_back({child, std::string(view_text(page->get_filter(child)))});
    }
    co_await context_.charge_records(page_record_weight);
  }
  frontier = std::move(expanded);
  co_return true;
}

Task<std::vector<LeafContents>> TreeEdit::read_leaves(const Frontier& frontier,
                                                      std::span<const size_t> indexes) {
  std::vector<BlockPointer> pointers;
  for (const size_t index : indexes) {
    if (frontier[index].unwritten_pages.empty()) {
      pointers.push_back(frontier[index].reference.pointer);
    }
  }
  std::vector<MapPageHandle> pages = co_await read_pages(pointers);
  std::vector<LeafContents> leaves;
  for (size_t page_index = 0; const size_t index : indexes) {
    const TreeNode& node = frontier[index];
    LeafContents& leaf = leaves.emplace_back();
    for (const MapPage& page : node.unwritten_pages) {
      page.append_records(leaf.records);
    }
    if (node.unwritten_pages.empty()) {
      co_await decode_leaf(node.reference, std::move(pages[page_index++]), leaf);
    }
    co_await context_.charge_records(leaf.records.get_record_count());
  }
  co_return leaves;
}

Task<> TreeEdit::decode_leaf(ChildReference reference, MapPageHandle first_page,
                             LeafContents& leaf) {
  for (MapPageHandle cached = std::move(first_page);;) {
    leaf.pages.push_back(reference.pointer);
    const MapPage* page = cached->get_page(reference);
    if (page == nullptr || !page->append_records(leaf.records)) {
      leaf.records.ranges.push_back(reference.get_lost_range());
      co_return;
    }
    reference = page->get_continuation();
    if (reference.is_null()) {
      co_return;
    }
    const std::vector<MapPageHandle> pages = co_await read_pages({&reference.pointer, 1});
    cached = pages.front();
  }
}

Task<> TreeEdit::append_leaves(const MapSlice& records, Frontier& frontier) {
  if (records.entries.size() > max_planned_entry_count) {
    const MapPosition middle = records.entries[records.entries.size() / 2].position;
    if (middle > records.entries.front().position) {
      for (const MapInterval half : {MapInterval{.last = middle - 1}, MapInterval{middle}}) {
        const MapSlice part = records.clip(half);
        co_await append_leaves(part, frontier);
      }
      co_return;
    }
  }
  const size_t max_record_count = context_.settings.max_leaf_record_count;
  const std::vector<LeafPlan> plans = plan_leaves(records, max_record_count);
  co_await context_.charge_records(records.get_record_count());
  for (const LeafPlan& plan : plans) {
    frontier.push_back(
        encode_leaf(plan, max_record_count, context_.settings.large_discard_block_count));
    co_await context_.charge_records(2 * plan.entries.size() + plan.ranges.size());
  }
}

void TreeEdit::retire_leaf(const LeafContents& leaf) {
  for (const BlockPointer& pointer : leaf.pages) {
    retire_page(pointer);
  }
}

void TreeEdit::retire_page(const BlockPointer& pointer) {
  retired_pages_.push_back(pointer);
  count_page(pointer.address, -1);
}

Task<> TreeEdit::count_entries(std::span<const MapEntry> entries, int32_t page_count) {
  for (const MapEntry& entry : entries) {
    count_page(entry.pointer.address, page_count);
  }
  return context_.charge_records(entries.size());
}

Task<> TreeEdit::count_leaf_entries(std::span<const MapEntry> entries, int64_t sign) {
  count_versions(entries, sign, context_.catalog, counter_changes_);
  return context_.charge_records(entries.size() / 2);
}

void TreeEdit::count_page(BlockAddress address, int32_t page_count) {
  if (!address.is_null()) {
    address.column_index = address.sector_offset = 0;
    page_count_changes_[address.to_bits()] += page_count;
  }
}

Task<bool> TreeEdit::write_round(std::span<Frontier> frontiers) {
  std::vector<TreeNode*> nodes;
  for (Frontier& frontier : frontiers) {
    for (TreeNode& node : frontier) {
      if (!node.unwritten_pages.empty()) {
        nodes.push_back(&node);
      }
    }
  }
  if (nodes.empty()) {
    co_return false;
  }
  PageBatch batch(nodes.size());
  for (TreeNode* node : nodes) {
    MapPage& page = node->unwritten_pages.back();
    page.header.continuation = node->reference.pointer;
    DCHECK(page.is_well_formed());
    std::ranges::copy(page.get_bytes(), batch.add_page(make_summary_key(*node)).begin());
    co_await context_.charge_records(page_record_weight);
  }
  co_await context_.writer.write_batch(batch);
  for (size_t index = 0; index < nodes.size(); ++index) {
    const BlockPointer& pointer = batch.get_pointer(index);
    const SegmentId segment_id = pointer.address.segment_id;
    if (index == 0 || segment_id != batch.get_pointer(index - 1).address.segment_id) {
      holds_.emplace_back(context_.pool, segment_id);
    }
    count_page(pointer.address, 1);
    CachedMapPage& cached = *written_pages_.emplace_back(
        std::make_shared<CachedMapPage>(context_.get_page_key(pointer)));
    cached.page = nodes[index]->unwritten_pages.back();
    cached.state = CachedMapPage::State::valid;
    nodes[index]->unwritten_pages.pop_back();
    nodes[index]->unwritten_pages.shrink_to_fit();
    nodes[index]->reference.pointer = pointer;
    co_await context_.charge_records(page_record_weight);
  }
  context_.counters.written_page_count += nodes.size();
  co_return true;
}

void TreeEdit::build_lowest_parents(Frontier& frontier) const {
  const auto get_height = [](const TreeNode& node) { return node.reference.height; };
  const uint8_t height = get_height(*std::ranges::min_element(frontier, {}, get_height));
  Frontier parents;
  for (auto node = frontier.begin(); node != frontier.end();) {
    const auto end = std::find_if(node, frontier.end(),
                                  [&](const TreeNode& next) { return get_height(next) != height; });
    if (end == node) {
      parents.push_back(std::move(*node++));
    } else {
      encode_parents({node, end}, context_.settings.max_index_child_count, parents);
      node = end;
    }
  }
  frontier = std::move(parents);
}

Task<std::vector<ChildReference>> TreeEdit::write_trees(std::span<Frontier> frontiers) {
  for (bool has_work = true; has_work;) {
    has_work = co_await write_round(frontiers);
    if (has_work) {
      continue;
    }
    for (Frontier& frontier : frontiers) {
      if (frontier.size() > 1) {
        build_lowest_parents(frontier);
        has_work = true;
      }
    }
  }
  sorted_changes_.assign(page_count_changes_.begin(), page_count_changes_.end());
  std::ranges::sort(sorted_changes_);
  for (const auto& [address_bits, page_count] : sorted_changes_) {
    const SegmentId segment_id = std::bit_cast<BlockAddress>(address_bits).segment_id;
    if (!context_.pool.is_loaded(segment_id)) {
      co_await context_.pool.load_segment(segment_id);
    }
  }
  std::vector<ChildReference> roots;
  for (const Frontier& frontier : frontiers) {
    roots.push_back(frontier.empty() ? ChildReference{} : frontier.front().reference);
  }
  co_return roots;
}

void TreeEdit::apply() {
  for (const auto& [address_bits, page_count] : sorted_changes_) {
    const auto address = std::bit_cast<BlockAddress>(address_bits);
    // A dead entry can outlast its segment.
    const std::optional<SegmentLayout> layout = context_.pool.find_layout(address.segment_id);
    if (page_count != 0 && layout && layout->generation == address.generation) {
      context_.pool.add_live_pages(address.segment_id, page_count);
    }
  }
  for (const BlockPointer& pointer : retired_pages_) {
    context_.cache.erase_page(context_.get_page_key(pointer));
  }
  // Index pages come last. Every lookup needs them, but a leaf that nobody has read evicts nothing.
  for (auto page = written_pages_.rbegin(); page != written_pages_.rend(); ++page) {
    if ((*page)->page.header.height > 0 || !context_.cache.is_full()) {
      context_.cache.insert_page(std::move(*page));
    }
  }
}

}  // namespace dyad
