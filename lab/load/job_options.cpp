// fio's options and value syntax. Each parser returns false for an invalid or unsupported value.
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <map>
#include <set>

#include "common/base/limits.h"
#include "lab/load/job.h"

namespace dyad::load {
namespace {

using Text = const std::string&;
using Units = std::map<std::string, uint64_t>;

std::vector<std::string> split_text(Text text, const char* separators) {
  return absl::StrSplit(text, absl::ByAnyChar(separators));
}

bool parse_scaled(Text text, const Units& units, uint64_t max_value, uint64_t& result) {
  const std::string normalized = absl::AsciiStrToLower(absl::StripAsciiWhitespace(text));
  const size_t digit_count =
      std::min(normalized.find_first_not_of("0123456789"), normalized.size());
  const auto unit = units.find(normalized.substr(digit_count));
  if (unit == units.end() || !absl::SimpleAtoi(normalized.substr(0, digit_count), &result) ||
      result > max_value / unit->second) {
    return false;
  }
  result *= unit->second;
  return true;
}

// With fio's default kb_base, the SI suffixes are binary and the IEC suffixes are decimal.
bool parse_number(Text text, uint64_t& result, uint64_t min_value = 0,
                  uint64_t max_value = 1024 * tib) {
  static const Units units{{"", 1},
                           {"b", 1},
                           {"k", kib},
                           {"kb", kib},
                           {"kib", 1'000},
                           {"m", mib},
                           {"mb", mib},
                           {"mib", 1'000'000},
                           {"g", gib},
                           {"gb", gib},
                           {"gib", 1'000'000'000},
                           {"t", tib},
                           {"tb", tib},
                           {"tib", 1'000'000'000'000}};
  return parse_scaled(text, units, max_value, result) && result >= min_value;
}

bool parse_time(Text text, Duration& result, Duration default_unit = 1s) {
  const Units units{{"", default_unit / 1us}, {"us", 1},       {"usec", 1},       {"ms", 1000},
                    {"msec", 1000},           {"s", 1s / 1us}, {"sec", 1s / 1us}, {"m", 1min / 1us},
                    {"min", 1min / 1us},      {"h", 1h / 1us}, {"d", 24h / 1us}};
  uint64_t microseconds = 0;
  const bool is_valid = parse_scaled(text, units, 365 * 24h / 1us, microseconds);
  result = std::chrono::microseconds(is_valid ? microseconds : 0);
  return is_valid;
}

bool parse_flag(Text text, bool& result) {
  result = text != "0";
  return text.empty() || text == "0" || text == "1";
}

bool parse_choice(Text text, const char* false_name, const char* true_name, bool& result) {
  result = text == true_name;
  return result || text == false_name;
}

bool parse_amount(Text text, Amount& result) {
  result.is_percentage = text.ends_with('%');
  return result.is_percentage ? parse_number(text.substr(0, text.size() - 1), result.value, 0, 100)
                              : parse_number(text, result.value);
}

bool parse_theta(Text text, double& result) {
  return text.starts_with("zipf:") && absl::SimpleAtod(text.substr(5), &result) && result > 0 &&
         result <= 10 && result != 1;
}

// An empty element keeps its default, and the last one also applies to the later directions.
template <typename T, typename Parse>
bool parse_by_direction(Text text, ByDirection<T>& results, Parse parse) {
  const std::vector<std::string> parts = split_text(text, ",");
  bool is_valid = !text.empty() && parts.size() <= results.size();
  for (size_t index = 0; index < results.size(); ++index) {
    Text part = parts[std::min(index, parts.size() - 1)];
    is_valid &= part.empty() || parse(part, results[index]);
  }
  return is_valid;
}

bool parse_block_bytes(Text text, uint64_t& result) {
  return parse_number(text, result, sector_bytes, gib) && result % sector_bytes == 0;
}

bool parse_size_range(Text text, std::vector<SizeClass>& sizes) {
  const std::vector<std::string> bounds = split_text(text, "-:");
  uint64_t first = 0;
  uint64_t second = 0;
  const bool is_valid = bounds.size() <= 2 && parse_block_bytes(bounds.front(), first) &&
                        parse_block_bytes(bounds.back(), second);
  sizes = {{static_cast<uint32_t>(std::min(first, second)),
            static_cast<uint32_t>(std::max(first, second))}};
  return is_valid;
}

// Sizes without a percentage share what the others leave.
bool parse_size_split(Text text, std::vector<SizeClass>& sizes) {
  sizes.clear();
  uint64_t total_percent = 0;
  std::vector<size_t> unweighted_indices;
  for (Text entry : split_text(text, ":")) {
    const std::vector<std::string> fields = split_text(entry + "/", "/");
    uint64_t size_bytes = 0;
    uint64_t percent = 0;
    if (!parse_block_bytes(fields[0], size_bytes) ||
        (!fields[1].empty() && !parse_number(fields[1], percent, 0, 100 - total_percent))) {
      return false;
    }
    if (fields[1].empty()) {
      unweighted_indices.push_back(sizes.size());
    }
    total_percent += percent;
    sizes.push_back({static_cast<uint32_t>(size_bytes), static_cast<uint32_t>(size_bytes),
                     static_cast<double>(percent) / 100});
  }
  for (const size_t index : unweighted_indices) {
    sizes[index].probability = static_cast<double>(100 - total_percent) /
                               static_cast<double>(100 * unweighted_indices.size());
  }
  return total_percent == 100 || !unweighted_indices.empty();
}

bool set_pattern(JobSpec& job, Text text) {
  job.is_random = text.starts_with("rand");
  const std::string pattern = text.substr(job.is_random ? 4 : 0);
  const bool is_mixed = pattern == "rw" || text == "readwrite";
  job.directions = {is_mixed || pattern == "read", is_mixed || pattern == "write",
                    pattern == "trim"};
  return job.directions != ByDirection<bool>{};
}

bool set_write_percent(JobSpec& job, Text text) {
  const bool is_valid = parse_number(text, job.read_percent, 0, 100);
  job.read_percent = 100 - job.read_percent;
  return is_valid;
}

bool set_volume_order(JobSpec& job, Text text) {
  static const std::map<std::string, VolumeOrder> orders{{"roundrobin", VolumeOrder::round_robin},
                                                         {"random", VolumeOrder::random},
                                                         {"sequential", VolumeOrder::sequential}};
  const std::vector<std::string> fields = split_text(text, ":");
  const auto order = orders.find(fields[0]);
  job.operations_per_volume = 1;
  job.volume_order = order != orders.end() ? order->second : VolumeOrder::zipf;
  return order == orders.end()
             ? parse_theta(text, job.volume_theta)
             : fields.size() == 1 || parse_number(fields[1], job.operations_per_volume, 1);
}

bool set_distribution(JobSpec& job, Text text) {
  job.block_theta.reset();
  return text == "random" || parse_theta(text, job.block_theta.emplace());
}

bool set_volume_names(JobSpec& job, Text text) {
  job.volume_names = split_text(text, ":");
  return !text.empty();
}

bool clear_random_map(JobSpec& job, Text text) {
  const bool is_valid = parse_flag(text, job.uses_random_map);
  job.uses_random_map = !job.uses_random_map;
  return is_valid;
}

bool set_verify(JobSpec& job, Text text) {
  job.has_verify = text != "0";
  return true;
}

bool parse_rate(Text text, uint64_t& rate) { return parse_number(text, rate, 0, 100'000'000); }

using Setter = bool (*)(JobSpec&, Text);

const std::map<std::string, Setter>& get_setters() {
  static const std::map<std::string, Setter> setters{
      {"rw", set_pattern},
      {"rwmixread",
       [](JobSpec& job, Text text) { return parse_number(text, job.read_percent, 0, 100); }},
      {"rwmixwrite", set_write_percent},
      {"write_mode",
       [](JobSpec& job, Text text) {
         return parse_choice(text, "write", "zeroes", job.writes_zeroes);
       }},
      {"bs", [](JobSpec& job,
                Text text) { return parse_by_direction(text, job.sizes, parse_size_range); }},
      {"bssplit", [](JobSpec& job,
                     Text text) { return parse_by_direction(text, job.sizes, parse_size_split); }},
      {"blockalign",
       [](JobSpec& job, Text text) {
         return parse_by_direction(text, job.alignment_bytes, parse_block_bytes);
       }},
      {"iodepth", [](JobSpec& job, Text text) { return parse_number(text, job.depth, 1, 65536); }},
      {"numjobs",
       [](JobSpec& job, Text text) { return parse_number(text, job.clone_count, 1, 4096); }},
      {"filename", set_volume_names},
      {"file_service_type", set_volume_order},
      {"random_distribution", set_distribution},
      {"norandommap", clear_random_map},
      {"size", [](JobSpec& job, Text text) { return parse_amount(text, job.size.emplace()); }},
      {"offset", [](JobSpec& job, Text text) { return parse_amount(text, job.offset); }},
      {"offset_increment",
       [](JobSpec& job, Text text) { return parse_amount(text, job.offset_increment); }},
      {"io_size",
       [](JobSpec& job, Text text) { return parse_number(text, job.io_bytes.emplace(), 1); }},
      {"number_ios",
       [](JobSpec& job, Text text) { return parse_number(text, job.operation_limit); }},
      {"loops", [](JobSpec& job, Text text) { return parse_number(text, job.loop_count, 1); }},
      {"runtime", [](JobSpec& job, Text text) { return parse_time(text, job.runtime); }},
      {"ramp_time", [](JobSpec& job, Text text) { return parse_time(text, job.ramp_time); }},
      {"startdelay", [](JobSpec& job, Text text) { return parse_time(text, job.start_delay); }},
      {"thinktime",
       [](JobSpec& job, Text text) { return parse_time(text, job.idle_duration, 1us); }},
      {"thinktime_iotime",
       [](JobSpec& job, Text text) { return parse_time(text, job.burst_duration); }},
      {"hot_set_period",
       [](JobSpec& job, Text text) { return parse_time(text, job.hot_set_period); }},
      {"time_based", [](JobSpec& job, Text text) { return parse_flag(text, job.is_time_based); }},
      {"rate_iops",
       [](JobSpec& job, Text text) { return parse_by_direction(text, job.rates, parse_rate); }},
      {"rate_process",
       [](JobSpec& job, Text text) {
         return parse_choice(text, "linear", "poisson", job.is_poisson);
       }},
      {"fsync", [](JobSpec& job, Text text) { return parse_number(text, job.writes_per_flush); }},
      {"stonewall", [](JobSpec& job, Text text) { return parse_flag(text, job.is_stonewall); }},
      {"name", [](JobSpec& job, Text text) { return !job.name.assign(text).empty(); }},
      {"randseed", [](JobSpec& job,
                      Text text) { return parse_number(text, job.seed.emplace(), 0, UINT64_MAX); }},
      {"continue_on_error",
       [](JobSpec& job, Text text) {
         return parse_choice(text, "none", "io", job.continues_on_error) ||
                parse_choice(text, "verify", "all", job.continues_on_error);
       }},
      {"zero_buffers",
       [](JobSpec& job, Text text) { return parse_flag(text, job.has_zero_buffers); }},
      {"verify", set_verify},
      {"do_verify", [](JobSpec& job, Text text) { return parse_flag(text, job.does_verify); }},
  };
  return setters;
}

std::string_view describe_valid_values(Text name) {
  static const std::vector<std::pair<std::set<std::string>, std::string_view>> descriptions{
      {{"rw"}, "read, write, rw or trim, optionally with the prefix rand"},
      {{"rwmixread", "rwmixwrite"}, "0 to 100"},
      {{"write_mode"}, "write or zeroes"},
      {{"bs", "blockalign"}, "a multiple of 512 such as 4k (in fio, 4kib is 4000)"},
      {{"bssplit"}, "multiples of 512 with percentages that total 100, such as 4k/90:64k/10"},
      {{"iodepth"}, "1 to 65536"},
      {{"numjobs"}, "1 to 4096"},
      {{"filename", "name"}, "a name"},
      {{"file_service_type"},
       "roundrobin, random, sequential or zipf:THETA, with THETA up to 10 but not 1"},
      {{"random_distribution"}, "random or zipf:THETA, with THETA up to 10 but not 1"},
      {{"size", "offset", "offset_increment"}, "an integer size such as 256m, or a percentage"},
      {{"runtime", "ramp_time", "startdelay", "thinktime", "thinktime_iotime", "hot_set_period"},
       "an integer time such as 30, 500ms or 10m"},
      {{"rate_process"}, "linear or poisson"},
      {{"continue_on_error"}, "none, io, verify or all"},
      {{"norandommap", "time_based", "stonewall", "do_verify", "zero_buffers"},
       "0, 1 or no value"}};
  for (const auto& [names, description] : descriptions) {
    if (names.contains(name)) {
      return description;
    }
  }
  return "a positive integer such as 1000 or 4k";
}

}  // namespace

Status set_job_option(JobSpec& job, const std::string& name, const std::string& value) {
  static const std::map<std::string, std::string> aliases{
      {"readwrite", "rw"},    {"blocksize", "bs"},
      {"bsrange", "bs"},      {"blocksize_range", "bs"},
      {"ba", "blockalign"},   {"io_limit", "io_size"},
      {"fdatasync", "fsync"}, {"wait_for_previous", "stonewall"}};
  static const std::set<std::string> options_without_effect{"ioengine",
                                                            "direct",
                                                            "buffered",
                                                            "sync",
                                                            "thread",
                                                            "group_reporting",
                                                            "description",
                                                            "invalidate",
                                                            "randrepeat",
                                                            "random_generator",
                                                            "refill_buffers",
                                                            "gtod_reduce",
                                                            "verify_fatal",
                                                            "verify_dump",
                                                            "verify_state_save",
                                                            "verify_backlog",
                                                            "verify_backlog_batch",
                                                            "verify_async",
                                                            "clocksource",
                                                            "overwrite",
                                                            "fallocate",
                                                            "new_group",
                                                            "write_bw_log",
                                                            "write_lat_log",
                                                            "write_iops_log",
                                                            "write_hist_log",
                                                            "log_avg_msec",
                                                            "log_hist_msec",
                                                            "per_job_logs",
                                                            "percentile_list",
                                                            "lat_percentiles",
                                                            "clat_percentiles"};
  if (options_without_effect.contains(name)) {
    return {};
  }
  const auto setter = get_setters().find(aliases.contains(name) ? aliases.at(name) : name);
  if (setter == get_setters().end()) {
    return make_input_error("unsupported option '{}'", name);
  }
  return setter->second(job, value)
             ? Status()
             : make_input_error("unsupported value '{}' for option '{}': expected {}", value, name,
                                describe_valid_values(setter->first));
}

}  // namespace dyad::load
