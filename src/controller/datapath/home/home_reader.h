#pragma once

#include "controller/datapath/home/home_store.h"

namespace dyad {

enum class ReadOutcome : uint8_t {
  ok,
  raced,        // A home write overlapped the read, which must begin again at its cache lookup.
  lost,         // A sector is unreadable or does not match its checksum.
  unavailable,  // The connection or the epoch has ended.
};

class HomeReadHandler {
 public:
  virtual ~HomeReadHandler() = default;
  // It must neither start nor cancel reads.
  virtual void on_home_read(uint64_t tag, ReadOutcome outcome) = 0;
};

// Reads and verifies sectors that the log does not cover. It reads data, entries and missing map
// nodes in parallel, and allocates nothing in the steady state.
class HomeReader : private DriveCompletionHandler {
 public:
  HomeReader(HomeStore& home, HomeReadHandler& handler);
  ~HomeReader() override;

  bool can_start_request() const { return port_.can_start_request(); }
  // Call it in the same callback as the cache lookup, with an even `tag`. Returns how often the
  // handler will be called: not at all if the sectors are known to be zeros.
  uint32_t read(uint64_t offset_bytes, MutableBytes destination, uint64_t tag);
  // No destination is written, and no handler called, for the reads in flight.
  void cancel_reads();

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
  HomeReadHandler& handler_;
  DrivePort port_;
  IndexTable<Chunk> chunks_;
  ChunkList awaiting_data_;
  ChunkList awaiting_metadata_;
};

}  // namespace dyad
