// The succession of one partition's roots.
//
// Invariants:
// - One root is written at a time, and its sequence is its predecessor's plus one.
// - A root is **written** once it is on three devices, and **committed** once the reservation's
//   marker has its rank or a higher one. The marker is never above the rank of a written root.
// - After a drive has failed or was replaced, another root restores the three copies.
#pragma once

#include "controller/store/root/root_search.h"
#include "controller/store/runtime/root_committer.h"

namespace dyad {

// The segment table's section is not published, but captured when a root begins.
class TableSectionSource {
 public:
  virtual ~TableSectionSource() = default;

  // Returns whether the section is within its limit. No root begins until it is.
  virtual bool does_section_fit() const = 0;
  virtual std::string capture_section() const = 0;
};

class RootLog final : public RootCommitter {
 public:
  explicit RootLog(StoreContext& context) : context_(context) {}

  // Reads the sections of the root to continue from. It writes nothing.
  Task<> choose_root(RootCheck check = nullptr);
  // If so, the sections are empty. The caller must publish the loss before the first root.
  bool was_root_lost() const { return was_root_lost_; }
  // Returns false if a section exceeds its limit, or is of an unknown kind.
  bool are_sections_valid() const;
  // Call it once, after choose_root. `table` must exist for as long as the reactor runs this log.
  void start_commits(const TableSectionSource& table);

  const std::string& get_section(RootSection section) const override;
  size_t get_max_section_bytes(RootSection section) const override;
  void publish_section(RootSection section, std::string state) override;
  Task<> commit_root() override;
  Task<> write_root() override;

  // Until then, the chosen root may not be durable, so nothing may act on it (S6).
  bool has_committed_in_epoch() const { return committed_.sequence > 0; }
  // Of the last root that this holder has committed, or 0.
  uint64_t get_committed_sequence() const { return committed_.sequence; }
  // Captures are numbered from 1 in each epoch. The next one will have the present state.
  uint64_t get_next_capture_number() const { return begun_capture_count_ + 1; }
  bool is_committed(uint64_t capture_number) const {
    return committed_.capture_count >= capture_number;
  }

 private:
  struct Position {
    uint64_t sequence = 0;
    uint64_t capture_count = 0;
  };

  uint64_t request_capture();
  Task<> run_commits(const TableSectionSource& table);
  Task<> write_next_root(const RootSections& sections);
  Task<> run_marker_updates();

  StoreContext& context_;
  RootSlotTable slots_;
  std::optional<RootSearch> search_;  // Until the first root is written.
  RootSections inherited_sections_;   // Likewise.
  RootSections sections_;
  bool was_root_lost_ = false;
  Position written_;
  Position committed_;
  uint64_t requested_capture_count_ = 0;
  uint64_t begun_capture_count_ = 0;
  DriveSet written_drives_;
  TaskGroup tasks_{context_.condition};
};

}  // namespace dyad
