#pragma once

#include <memory>

#include "lab/history/history.h"

namespace dyad::history {

// Returns a sink that writes on a thread of its own. Only advancing it to final_watermark blocks.
// It replaces a history at `path` that no sink has open, but no other file that has contents.
StatusOr<std::unique_ptr<HistorySink>> create_history_file(const std::string& path,
                                                           const HistoryHeader& header);

}  // namespace dyad::history
