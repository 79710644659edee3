// What the two ends of forwarding exchange through the enclosure's mailboxes, about conditional
// requests whose mirror session has ended (safety rule 16). Every message may be repeated or late.
#pragma once

#include <optional>
#include <vector>

#include "controller/frontend/common/io_request.h"

namespace dyad {

// See ForwardQuery.
struct OutcomeQuery {
  VolumeId volume_id = 0;
  uint32_t request_index = 0;
  SessionId session_id = 0;
  uint64_t request_id = 0;

  bool operator==(const OutcomeQuery&) const = default;
};

struct OutcomeReply {
  OutcomeQuery query;
  std::optional<IoStatus> status;  // Empty: the owner does not know it yet.
  uint32_t miscompare_offset = 0;

  bool operator==(const OutcomeReply&) const = default;
};

struct OutcomeMessages {
  std::vector<OutcomeQuery> queries;
  std::vector<OutcomeQuery> repeated_queries;  // They have had a reply without a status.
  std::vector<OutcomeReply> replies;
};

}  // namespace dyad
