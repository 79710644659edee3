// A history file is a magic string and a sequence of checksummed blocks of varints. The first block
// holds the header, and the others hold operations.
#pragma once

#include "common/base/bytes.h"
#include "lab/history/history.h"

namespace dyad::history {

constexpr std::string_view history_magic_prefix = "dyad-history-";
constexpr std::string_view history_magic = "dyad-history-v1\n";
constexpr uint32_t max_block_bytes = 16 * mib;

struct BlockHeader {
  uint32_t body_bytes = 0;
  uint32_t body_checksum = 0;
  int64_t watermark_ns = 0;
  uint32_t block_index = 0;      // 0 in every block of a file from an older writer.
  uint32_t header_checksum = 0;  // It distinguishes a corrupt body_bytes from a truncated file.

  uint32_t compute_header_checksum() const;
};

BlockHeader make_block_header(std::string_view body, TimePoint watermark, uint32_t block_index);

std::string encode_header(const HistoryHeader& header);
std::optional<HistoryHeader> decode_header(std::string_view body);

// Appends to a block's body. `previous_time` is the last completion_time in it, or TimePoint().
void encode_operation(const Operation& operation, TimePoint previous_time, std::string& body);
// Returns false if `body` is malformed.
bool decode_operations(std::string_view body, const HistoryHeader& header,
                       OperationVisitor visitor);

}  // namespace dyad::history
