#include "lab/cli/check_command.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "common/base/cpu_affinity.h"
#include "lab/history/checker.h"
#include "lab/history/history_reader.h"

namespace dyad::cli {
namespace {

std::string format_result(const history::CheckResult& result, bool as_json) {
  nlohmann::ordered_json document{{"passed", result.has_passed()},
                                  {"operations", result.operation_count},
                                  {"reads", result.read_count},
                                  {"writes", result.write_count},
                                  {"retried", result.retried_count},
                                  {"undecided_reads", result.undecided_read_count},
                                  {"longest_wait_ms", to_milliseconds(result.longest_wait)},
                                  {"unfinished_histories", result.unfinished_histories},
                                  {"violations", nlohmann::ordered_json::array()}};
  std::string text = fmt::format(
      "{} operations: {} reads, {} writes, {} retried\nlongest wait: {:.1f} ms, {}\n",
      result.operation_count, result.read_count, result.write_count, result.retried_count,
      to_milliseconds(result.longest_wait), result.longest_wait_description);
  if (result.undecided_read_count > 0) {
    text += fmt::format("{} reads are undecided: their search reached its limit\n",
                        result.undecided_read_count);
  }
  for (const std::string& name : result.unfinished_histories) {
    text += fmt::format("{} is unfinished: its host was killed or is still running\n", name);
  }
  for (size_t index = 0; index < history::violation_kind_count; ++index) {
    const std::string kind(to_string(static_cast<history::ViolationKind>(index)));
    const uint64_t count = result.violation_counts[index];
    document["violation_counts"][kind] = count;
    text += count > 0 ? fmt::format("{}: {}\n", kind, count) : "";
  }
  for (const history::Violation& violation : result.violations) {
    document["violations"].push_back(to_string(violation));
    text += fmt::format("  {}\n", to_string(violation));
  }
  text += result.has_passed() ? "PASS: no host error, lost write or stale read\n" : "";
  return as_json ? document.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + "\n"
                 : text;
}

}  // namespace

void add_check_command(const Command& program) {
  const Command command =
      program.add_subcommand("check", "Check histories for lost writes and stale reads");
  const auto& paths =
      command.add_list("FILE", "The history of every host that wrote the volumes", true);
  command.set_action([&paths](const GlobalOptions& options) -> Status {
    ASSIGN_OR_RETURN(const auto files, history::HistoryFiles::open(paths));
    ASSIGN_OR_RETURN(const auto result,
                     check_histories(files.get_sources(), {.thread_count = count_allowed_cpus()}));
    fmt::print("{}", format_result(result, options.json));
    return result.has_passed() ? Status()
                               : make_error(StatusCode::kDataLoss, "the check failed: {}",
                                            to_string(result.violations.front().kind));
  });
}

}  // namespace dyad::cli
