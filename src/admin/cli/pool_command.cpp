#include "admin/cli/array_commands.h"
#include "admin/cli/array_session.h"
#include "common/config/parity.h"

namespace dyad::cli {
namespace {

std::string format_pool(const Json& pool) {
  return fmt::format("pool: {}\n", summarize_pool(pool));
}

std::string format_forecast(const Json& pool) {
  const Json seconds = pool.value("seconds_until_full", Json());
  if (seconds.is_null()) {
    return "";
  }
  const std::chrono::duration<double> remaining_time(seconds.get<double>());
  return fmt::format(", grows by {} a day and is full in {:.1f} days",
                     format_size_member(pool, "growth_bytes_per_day"), remaining_time / 24h);
}

void add_pool_set_command(const Command& parent) {
  const Command command = parent.add_subcommand("set", "Change its settings, and print them");
  const std::string& overcommit = command.add_option(
      "--overcommit", "on or off: whether the volumes' sizes may exceed the usable capacity");
  const std::string& parity = command.add_option(
      "--parity", "2, or 0 for fewer than five devices. The activation of format level 4 fixes it");
  set_array_action(command, [&](ArraySession& session) -> Status {
    Json settings = Json::object();
    if (!overcommit.empty()) {
      if (overcommit != "on" && overcommit != "off") {
        return make_input_error("--overcommit: expected on or off, not '{}'", overcommit);
      }
      settings["overcommit"] = overcommit == "on";
    }
    if (!parity.empty()) {
      ASSIGN_OR_RETURN(settings["parity"], parse_parity_count(parity));
    }
    return session.print_result(settings.empty() ? session.client.get_document("/v1/pool")
                                                 : session.post_change("/v1/pool", settings),
                                format_pool);
  });
}

void add_pool_grow_command(const Command& parent) {
  set_array_action(parent.add_subcommand("grow", "Use the space of drives that have become larger"),
                   [](ArraySession& session) {
                     return session.print_result(session.post_change("/v1/pool/grow"), format_pool);
                   });
}

std::string format_scrub(const Json& pool) {
  const Json& scrub = pool.at("scrub");
  if (scrub.at("running") == true) {
    return "The scrub is running. 'dyad pool scrub --wait' prints its result.\n";
  }
  return fmt::format(
      "The scrub verified {}: {} pages repaired, {} pages lost, {} segments skipped.\n",
      format_size_member(scrub, "verified_bytes"), format_member(scrub, "repaired_pages"),
      format_member(scrub, "lost_pages"), format_member(scrub, "skipped_segments"));
}

Status wait_for_scrub(ArraySession& session) {
  const auto has_ended = [](const Json& pool) { return pool.at("scrub").at("running") == false; };
  ASSIGN_OR_RETURN(const Json pool, explain_timeout(session.client.wait_until("/v1/pool", has_ended,
                                                                              pool_wait_timeout),
                                                    "the scrub continues"));
  RETURN_IF_ERROR(session.print_result(pool, format_scrub));
  const Json& scrub = pool.at("scrub");
  if (scrub.at("lost_pages") != 0) {
    return absl::DataLossError("blocks are lost: run 'dyad volume lost-blocks' for each volume");
  }
  return scrub.at("skipped_segments") == 0
             ? Status()
             : make_error(StatusCode::kDataLoss,
                          "the scrub could not verify every page: see 'dyad drive list'");
}

void add_pool_scrub_command(const Command& parent) {
  const Command command = parent.add_subcommand("scrub", "Verify and repair data and parity");
  const bool& waits = command.add_flag("--wait", "Wait for the result");
  set_array_action(command, [&](ArraySession& session) -> Status {
    ASSIGN_OR_RETURN(const Json pool, session.post_change("/v1/pool/scrub"));
    return waits ? wait_for_scrub(session) : session.print_result(pool, format_scrub);
  });
}

}  // namespace

std::string summarize_pool(const Json& pool) {
  return fmt::format(
      "{} used{} and {} provisioned of {} usable, overcommitment {}, parity {}, tolerates {} drive "
      "failure(s){}",
      format_size_member(pool, "used_bytes"),
      pool.at("snapshot_bytes") == 0
          ? ""
          : fmt::format(" ({} by snapshots)", format_size_member(pool, "snapshot_bytes")),
      format_size_member(pool, "provisioned_bytes"), format_size_member(pool, "usable_bytes"),
      pool.at("overcommit") == true ? "on" : "off", format_member(pool, "parity"),
      format_member(pool, "tolerated_drive_failures"), format_forecast(pool));
}

std::string summarize_copy(const Json& progress) {
  if (progress.is_null()) {
    return "";
  }
  const Json& eta_seconds = progress.at("eta_seconds");
  return fmt::format(
      "{} copied at {}/s, {} to go, ETA {}", format_size_member(progress, "copied_bytes"),
      format_size_member(progress, "bytes_per_second"),
      format_size_member(progress, "remaining_bytes"),
      eta_seconds.is_null() ? "unknown" : fmt::format("{:.1f} s", eta_seconds.get<double>()));
}

std::string summarize_conversion(const Json& conversion) {
  return conversion.is_null()
             ? ""
             : fmt::format("{} volume(s) to level {}, {}",
                           format_member(conversion, "remaining_volumes"),
                           format_member(conversion, "format_level"), summarize_copy(conversion));
}

void add_pool_commands(const Command& program) {
  const Command parent = program.add_subcommand("pool", "Manage the capacity of the drives");
  add_pool_set_command(parent);
  add_pool_grow_command(parent);
  add_pool_scrub_command(parent);
}

}  // namespace dyad::cli
