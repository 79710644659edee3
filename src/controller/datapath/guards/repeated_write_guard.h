// Safety rule 12 for a host that cannot be probed. Its only round trip is an error, so a write is
// suspect only on positive evidence: it repeats the range and data of a write that its host made
// through another association, a later write has overlapped that one, and its own association has
// made no original write since.
#pragma once

#include <optional>
#include <vector>

#include "controller/frontend/common/io_request.h"

namespace dyad {

// For one shard.
class RepeatedWriteGuard {
 public:
  static constexpr size_t history_capacity = 16384;

  // Ignores the writes before `start_time`.
  bool is_suspect(const IoRequest& request, TimePoint start_time) const;
  // `page_checksum` is the CRC32C of all data of a write within one page, if the caller has it.
  void record_write(const IoRequest& request, TimePoint start_time, TimePoint now,
                    std::optional<uint32_t> page_checksum = {});
  // Call it when a controller may have failed, since its hosts then move to their idle paths.
  void clear_history();

 private:
  struct Write {
    TimePoint time;
    AssociationId association_id = 0;
    uint64_t start_offset = 0;
    uint64_t end_offset = 0;
    HostId host_id = 0;
    VolumeId volume_id = 0;
    uint32_t data_checksum = 0;
    bool has_data = false;
    bool is_repeat = false;  // It may have been delayed, so it does not show a live association.
  };
  enum class Match : uint8_t { none, current, overwritten };

  static Write describe_write(const IoRequest& request, TimePoint time,
                              std::optional<uint32_t> page_checksum = {});
  Match find_match(const Write& write, TimePoint start_time) const;

  std::vector<Write> history_;  // A ring.
  size_t recorded_count_ = 0;
};

}  // namespace dyad
