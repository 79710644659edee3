#pragma once

#include "controller/datapath/backing_store/store_reader.h"
#include "controller/datapath/home/home_store.h"

namespace dyad {

// Reads and verifies sectors that the log does not cover. It reads data, entries and missing map
// nodes in parallel, and allocates nothing in the steady state.
class HomeReader final : public StoreReader, private DriveCompletionHandler {
 public:
  HomeReader(HomeStore& home, StoreReadHandler& handler);
  ~HomeReader() override;

  bool can_start_request() const override { return port_.can_start_request(); }
  uint32_t read(uint64_t offset_bytes, MutableBytes destination, uint64_t tag) override;
  void cancel_reads() override;

  void check_invariants() const;

 private:
  friend class HomeStore;

  // Whole pages with one table sector and one leaf, or a part of one page.
  struct Chunk {
    Chunk* previous = nullptr;
    Chunk* next = nullptr;
    PageRange pages;
    uint32_t index = 0;  // In chunks_.
    uint64_t tag = 0;
    uint64_t offset_bytes = 0;
    MutableBytes destination;
    bool is_raced = false;
    MapPath path;
    SectorPin table;
    std::unique_ptr<PageBuffer> page_buffer;  // Receives the page if `destination` is a part.

    bool is_partial() const { return destination.size() < page_bytes; }
    MutableBytes get_buffer() const { return is_partial() ? *page_buffer : destination; }
  };
  using ChunkList = IntrusiveList<Chunk, std::identity>;

  bool start_chunk(uint64_t offset_bytes, MutableBytes destination, uint64_t tag);
  void release_chunk(Chunk& chunk);
  void note_change(PageRange pages);
  void resume_reads();
  void resume_chunk(Chunk& chunk);
  std::optional<ReadOutcome> verify_chunk(Chunk& chunk);
  ReadOutcome verify_pages(const Chunk& chunk);
  bool has_discard_entry(const Chunk& chunk, uint64_t page_index) const;
  bool report_mismatch(const Chunk& chunk, uint64_t page_index);
  void on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) override;

  HomeStore& home_;
  StoreReadHandler& handler_;
  DrivePort port_;
  IndexTable<Chunk> chunks_;
  ChunkList awaiting_data_;
  ChunkList awaiting_metadata_;
};

}  // namespace dyad
