#include "admin/fleet/html_report.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

namespace dyad::fleet {
namespace {

using api::Json;

constexpr std::string_view page_header = R"(<!DOCTYPE html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width">
<style>
body { font: 13px system-ui, sans-serif; margin: 2em; color: #1c2330; background: white; }
h1 { color: #b3261e; }
h1.complete { color: #1b6e3a; }
h1.running { color: inherit; }
dl { display: grid; grid-template-columns: max-content auto; gap: 0.4em 1.5em; margin: 0 0 2em; }
dt { font-weight: bold; }
dd { margin: 0; }
table { border-collapse: collapse; font-variant-numeric: tabular-nums; }
th, td { padding: 0.3em 0.6em; border-bottom: 1px solid #d5d9e0; text-align: left; }
th { position: sticky; top: 0; background: #eef0f4; vertical-align: bottom; }
td { vertical-align: top; white-space: nowrap; }
td:last-child { white-space: normal; min-width: 16em; }
.number { text-align: right; }
.problem { background: #fdecea; }
.pending { color: #5f6878; }
@page { size: landscape; }
@media print { body { font-size: 10px; margin: 0; } }
</style>
)";

struct Column {
  const char* key;
  const char* heading;
  const char* attributes = "";
};

constexpr const char* number_attributes = " class=\"number\"";
constexpr auto columns = std::to_array<Column>({
    {"name", "Array"},
    {"failure_domain", "Failure domain"},
    {"wave", "Wave", number_attributes},
    {"result", "Result"},
    {"version_before", "Version before"},
    {"version_after", "Version after"},
    {"start_time", "Start"},
    {"duration_seconds", "Duration (s)", number_attributes},
    {"longest_pause_ms", "Longest pause&nbsp;(ms)", number_attributes},
    {"takeover_count", "Takeovers", number_attributes},
    {"hosts_before", "Hosts before", number_attributes},
    {"hosts_after", "Hosts after", number_attributes},
    {"paths_before", "Paths before", number_attributes},
    {"paths_after", "Paths after", number_attributes},
    {"detail", "Detail"},
});

std::string format_value(const Json& object, const char* key) {
  const Json& value = object.at(key);
  if (!value.is_string()) {
    return value.is_null() ? "&ndash;" : value.dump();
  }
  return absl::StrReplaceAll(value.get<std::string>(),
                             {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}});
}

std::string format_result_counts(const Json& arrays) {
  std::map<std::string, size_t> counts;
  for (const Json& array : arrays) {
    ++counts[format_value(array, "result")];
  }
  std::string text;
  for (const auto& [result, count] : counts) {
    text += fmt::format("{}{} {}", text.empty() ? "" : ", ", count, result);
  }
  return text;
}

// Returns "" if the member `key` of every array is null, which orders before any number.
std::string format_maximum(const Json& arrays, const char* key, std::string_view unit) {
  const auto array = std::max_element(
      arrays.begin(), arrays.end(),
      [&](const Json& first, const Json& second) { return first.at(key) < second.at(key); });
  if (array == arrays.end() || array->at(key).is_null()) {
    return "";
  }
  return fmt::format("{} {} ({})", format_value(*array, key), unit, format_value(*array, "name"));
}

std::string format_summary(const Json& document) {
  std::string html;
  const auto add_entry = [&](std::string_view term, const std::string& description) {
    if (!description.empty()) {
      html += fmt::format("<dt>{}</dt><dd>{}</dd>\n", term, description);
    }
  };
  const Json& arrays = document.at("arrays");
  add_entry("Cause", format_value(document, "cause"));
  add_entry("Arrays", format_result_counts(arrays));
  add_entry("Longest pause", format_maximum(arrays, "longest_pause_ms", "ms"));
  add_entry("Slowest array", format_maximum(arrays, "duration_seconds", "s"));
  add_entry("Operator", format_value(document, "operator"));
  add_entry("Ticket", format_value(document, "ticket"));
  add_entry("Image ID", format_value(document, "image_id"));
  add_entry("Soak", format_value(document, "soak_seconds") + " s");
  add_entry("This run", fmt::format("{} to {} ({} s)", format_value(document, "start_time"),
                                    format_value(document, "end_time"),
                                    format_value(document, "duration_seconds")));
  return fmt::format("<dl>\n{}</dl>\n", html);
}

std::string_view get_row_class(const Json& array) {
  const Json& result = array.at("result");
  if (result == "done" || result == "unchanged") {
    return "finished";
  }
  const bool is_pending =
      result == "checking" || result == "pending" || result == "running" || result == "soaking";
  return is_pending ? "pending" : "problem";
}

std::string format_row(const Json& array) {
  std::string html = fmt::format("<tr class=\"{}\">", get_row_class(array));
  for (const Column& column : columns) {
    html += fmt::format("<td{}>{}</td>", column.attributes, format_value(array, column.key));
  }
  return html + "</tr>\n";
}

std::string format_table(const Json& arrays) {
  std::string headings;
  for (const Column& column : columns) {
    headings += fmt::format("<th{}>{}</th>", column.attributes, column.heading);
  }
  std::string problem_rows;
  std::string other_rows;
  for (const Json& array : arrays) {
    (get_row_class(array) == "problem" ? problem_rows : other_rows) += format_row(array);
  }
  return fmt::format("<table>\n<thead><tr>{}</tr></thead>\n{}{}</table>\n", headings, problem_rows,
                     other_rows);
}

}  // namespace

std::string format_html_report(const Json& document) {
  const std::string version = format_value(document, "image_version");
  const std::string outcome = format_value(document, "outcome");
  const std::string title = fmt::format("Dyad fleet {}{}: {}", format_value(document, "operation"),
                                        version.empty() ? "" : ", firmware " + version, outcome);
  return fmt::format("{0}<title>{1}</title>\n<h1 class=\"{2}\">{1}</h1>\n{3}{4}</html>\n",
                     page_header, title, outcome, format_summary(document),
                     format_table(document.at("arrays")));
}

}  // namespace dyad::fleet
