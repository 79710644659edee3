// The two ends of a volume's conversion (docs/conversion.md). Their tasks may be destroyed at any
// point, and must be destroyed before them.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <span>
#include <vector>

#include "common/format/metadata_layout.h"
#include "common/format/record.h"
#include "common/io/task.h"

namespace dyad {

enum class WriteSpace : uint8_t;

// The pages below `end_index` that are not in `ranges` read as zeros.
struct WrittenPages {
  std::vector<PageRange> ranges;  // Ascending and disjoint.
  uint64_t end_index = 0;
};

struct SourceSectors {
  SectorMask lost = 0;     // For good.
  SectorMask unknown = 0;  // A drive has failed the read, or destage has changed the page.
};

// Reads the BackingStore from which the volume is served. Each result covers all records that were
// destaged when the call began, and is unspecified for the sectors of any other record.
class CopySource {
 public:
  static constexpr size_t max_read_page_count = 64;

  virtual ~CopySource() = default;

  // Examines a prefix of `pages`. Returns nullopt if that fails.
  virtual Task<std::optional<WrittenPages>> find_written_pages(PageRange pages) = 0;
  // `data` has a page for each entry of `results`.
  virtual Task<> read_pages(uint64_t first_index, MutableBytes data,
                            std::span<SourceSectors> results) = 0;
  // Returns whether the source does without a drive that the target needs.
  virtual bool bypasses_drive() const { return false; }
};

struct CopyBatch {
  struct Page {
    MutableBytes data;
    SectorMask lost_sectors = 0;
  };

  std::vector<PageRange> discards;
  absl::btree_map<uint64_t, Page> pages;  // By index. They are newer than the discards.
  Lsn lsn = 0;  // With this batch, the target has the effect of every record up to it.
};

// Writes the layout to which the volume will be switched. Nothing reads it until then.
class CopyTarget {
 public:
  virtual ~CopyTarget() = default;

  // Call it first. `is_resumed` is whether the copy relies on what earlier owners have written.
  virtual Task<> open(bool is_resumed) = 0;
  virtual void follow_assignment() {}
  virtual size_t get_batch_page_count() const = 0;
  virtual WriteSpace find_space(uint64_t page_count) = 0;
  // One at a time. It ends once every later owner finds the batch, and repeats what fails.
  virtual Task<> write_batch(const CopyBatch& batch) = 0;
  // Returns whether a call waits for a drive that fails, or for space.
  virtual bool is_blocked() const = 0;
  // Returns whether failed drives may have destroyed a part of the copy.
  virtual bool has_lost_blocks() const { return false; }
};

}  // namespace dyad
