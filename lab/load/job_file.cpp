#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <cmath>
#include <filesystem>

#include "common/base/file.h"
#include "common/base/limits.h"
#include "lab/load/job.h"

namespace dyad::load {
namespace {

constexpr uint64_t max_buffer_bytes = 4 * gib;
constexpr uint64_t max_clone_count = 4096;
constexpr int max_include_depth = 8;

std::string strip_text(absl::string_view text) {
  return std::string(absl::StripAsciiWhitespace(text));
}

StatusOr<std::string> expand_variables(std::string text) {
  for (size_t start = 0; (start = text.find("${", start)) != std::string::npos;) {
    const size_t end = text.find('}', start);
    const std::string name = text.substr(start + 2, end - start - 2);
    const char* value = std::getenv(name.c_str());
    if (end == std::string::npos || value == nullptr) {
      return make_input_error("environment variable '{}' {}", name,
                              end == std::string::npos ? "lacks its '}'" : "is not set");
    }
    text.replace(start, end - start + 1, value);
    start += std::strlen(value);
  }
  return text;
}

// A mix of 0% or 100% excludes a direction even if rate_iops names it.
void remove_unused_direction(JobSpec& job) {
  if (job.is_mixed()) {
    job.directions[read_direction] = job.read_percent > 0;
    job.directions[write_direction] = job.read_percent < 100;
  }
}

Status validate_job(const JobSpec& job) {
  if (job.is_time_based && job.runtime == Duration()) {
    return make_input_error("time_based needs a runtime");
  }
  if (job.get_buffer_bytes() > max_transfer_bytes) {
    return make_input_error("bs={} exceeds the limit of {} bytes", job.get_buffer_bytes(),
                            max_transfer_bytes);
  }
  if (job.is_mixed() && (job.rates[read_direction] == 0) != (job.rates[write_direction] == 0)) {
    return make_input_error("rate_iops must limit both reads and writes, or neither");
  }
  if ((job.burst_duration > 0s) != (job.idle_duration > 0s)) {
    return make_input_error("thinktime and thinktime_iotime are supported only together");
  }
  if (job.hot_set_period > 0s && job.volume_order != VolumeOrder::zipf) {
    return make_input_error("hot_set_period needs file_service_type=zipf");
  }
  return {};
}

class JobFileParser {
 public:
  Status parse_text(std::string_view text, std::string_view file_name) {
    if (text.find('\0') != std::string_view::npos) {
      return make_input_error("{} is not UTF-8 text: it contains a NUL byte", file_name);
    }
    size_t line_number = 0;
    for (const absl::string_view line :
         absl::StrSplit(absl::StripPrefix({text.data(), text.size()}, "\xEF\xBB\xBF"), '\n')) {
      ++line_number;
      if (const Status status = parse_line(line, file_name); !status.ok()) {
        return make_input_error("{}:{}: {}", file_name, line_number, get_message(status));
      }
    }
    return {};
  }

  std::vector<JobSpec> jobs;

 private:
  Status parse_line(absl::string_view text, std::string_view file_name) {
    // A comment would otherwise hide the options after it, which an editor shows on other lines.
    if (absl::StrContains(absl::StripTrailingAsciiWhitespace(text), '\r')) {
      return make_input_error("a line ends in CR: expected LF or CRLF");
    }
    const std::string line = strip_text(text.substr(0, text.find_first_of(";#")));
    if (line.empty()) {
      return {};
    }
    if (line.starts_with('[')) {
      return begin_section(line);
    }
    if (constexpr std::string_view prefix = "include "; line.starts_with(prefix)) {
      return include_file(std::filesystem::path(file_name).parent_path() /
                          strip_text(line.substr(prefix.size())));
    }
    const std::pair<absl::string_view, absl::string_view> option =
        absl::StrSplit(line, absl::MaxSplits('=', 1));
    if (section_ == nullptr) {
      return make_input_error("option '{}' is outside a section", strip_text(option.first));
    }
    ASSIGN_OR_RETURN(const std::string value, expand_variables(strip_text(option.second)));
    return set_job_option(*section_, strip_text(option.first), value);
  }

  Status include_file(const std::string& path) {
    if (include_depth_ == max_include_depth) {
      return make_input_error("includes are nested more than {} deep", max_include_depth);
    }
    ASSIGN_OR_RETURN(const std::string text, read_file(path, mib));
    ++include_depth_;
    RETURN_IF_ERROR(parse_text(text, path));
    --include_depth_;
    return {};
  }

  Status begin_section(const std::string& line) {
    if (!line.ends_with(']')) {
      return make_input_error("section header '{}' lacks its ']'", line);
    }
    const std::string name = strip_text(line.substr(1, line.size() - 2));
    section_ = name == "global" ? &global_ : &jobs.emplace_back(global_);
    section_->name = name;
    return {};
  }

  JobSpec global_;
  JobSpec* section_ = nullptr;
  int include_depth_ = 0;
};

}  // namespace

uint32_t JobSpec::get_min_bytes(Direction direction) const {
  return std::ranges::min(sizes[direction], {}, &SizeClass::min_bytes).min_bytes;
}

uint32_t JobSpec::get_buffer_bytes() const {
  uint32_t buffer_bytes = sector_bytes;
  for (const Direction direction : {read_direction, write_direction}) {
    if (directions[direction]) {
      buffer_bytes = std::max(
          buffer_bytes, std::ranges::max(sizes[direction], {}, &SizeClass::max_bytes).max_bytes);
    }
  }
  return buffer_bytes;
}

TimePoint JobSpec::add_burst_time(TimePoint time, Duration interval) const {
  if (burst_duration == 0s) {
    return time + interval;
  }
  const Duration period = burst_duration + idle_duration;
  const Duration phase = time.time_since_epoch() % period;
  const Duration offset = std::min(phase, burst_duration) + interval;
  return time - phase + offset / burst_duration * period + offset % burst_duration;
}

void JobSpec::scale_load(double factor) {
  const auto scale_up = [factor](uint64_t value) {
    return static_cast<uint64_t>(std::ceil(factor * static_cast<double>(value)));
  };
  if (rates == ByDirection<uint64_t>{}) {
    depth = scale_up(depth);
  }
  std::ranges::transform(rates, rates.begin(), scale_up);
}

StatusOr<std::vector<JobSpec>> parse_job_file(std::string_view text, std::string_view file_name) {
  JobFileParser parser;
  RETURN_IF_ERROR(parser.parse_text(text, file_name));
  uint64_t buffer_bytes = 0;
  uint64_t clone_count = 0;
  for (JobSpec& job : parser.jobs) {
    remove_unused_direction(job);
    if (const Status status = validate_job(job); !status.ok()) {
      return make_input_error("{}: job {}: {}", file_name, job.name, get_message(status));
    }
    clone_count += job.clone_count;
    if (clone_count > max_clone_count) {
      return make_input_error("{}: the sum of numjobs exceeds the limit of {}", file_name,
                              max_clone_count);
    }
    buffer_bytes += job.get_buffer_bytes() * job.depth * job.clone_count;
    if (buffer_bytes > max_buffer_bytes) {
      return make_input_error("{}: bs x iodepth x numjobs exceeds the limit of 4 GiB", file_name);
    }
  }
  if (parser.jobs.empty()) {
    return make_input_error("{} has no job section", file_name);
  }
  return std::move(parser.jobs);
}

}  // namespace dyad::load
