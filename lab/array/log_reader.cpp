#include "lab/array/log_reader.h"

#include <deque>
#include <fstream>

namespace dyad::lab {

LogReader::LogReader(std::string path)
    : path_(std::move(path)),
      offset_(std::max<int64_t>(std::ifstream(path_, std::ios::ate).tellg(), 0)) {}

std::vector<std::string> LogReader::read_new_lines() {
  std::ifstream file(path_);
  file.seekg(offset_);
  std::vector<std::string> lines;
  for (std::string line; std::getline(file, line) && !file.eof();) {
    offset_ += std::ssize(line) + 1;
    lines.push_back(line);
  }
  return lines;
}

std::string describe_log_tail(const std::string& path) {
  constexpr size_t max_line_count = 6;
  std::ifstream file(path);
  std::deque<std::string> lines;
  for (std::string line; std::getline(file, line);) {
    lines.push_back(line);
    if (lines.size() > max_line_count) {
      lines.pop_front();
    }
  }
  std::string text = path + (lines.empty() ? " is empty" : " ends with:");
  for (const std::string& line : lines) {
    text.append("\n    ").append(line);
  }
  return text;
}

}  // namespace dyad::lab
