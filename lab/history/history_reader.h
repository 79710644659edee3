#pragma once

#include <memory>

#include "lab/history/history.h"

namespace dyad::history {

// History files, which are streamed and never held in memory. A file that is still being written
// is read as far as it was complete when it was opened.
class HistoryFiles {
 public:
  static StatusOr<HistoryFiles> open(const std::vector<std::string>& paths);

  HistorySources get_sources() const { return sources_; }

 private:
  std::vector<std::unique_ptr<HistorySource>> files_;
  std::vector<const HistorySource*> sources_;
};

}  // namespace dyad::history
