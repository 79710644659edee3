#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace dyad::lab {

// Follows a log file, which need not exist yet.
class LogReader {
 public:
  // Starts at the present end of the file.
  explicit LogReader(std::string path);

  // Returns the complete lines that were appended since the last call.
  std::vector<std::string> read_new_lines();

 private:
  std::string path_;
  int64_t offset_ = 0;
};

// Returns "<path> ends with:" and the file's last lines, for an error message.
std::string describe_log_tail(const std::string& path);

}  // namespace dyad::lab
