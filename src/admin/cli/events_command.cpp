#include <absl/time/time.h>

#include <thread>

#include "admin/cli/controller_clients.h"
#include "admin/cli/monitoring_commands.h"
#include "admin/cli/option_set.h"

namespace dyad::cli {
namespace {

constexpr Duration follow_interval = 1s;

using RevisionsById = std::map<std::string, uint32_t>;

// Returns the events of both logs in order of time. The logs differ while there is no mirror
// session, and for a moment after each event.
std::vector<Json> merge_events(const ControllerClients::Replies& replies) {
  std::map<std::string, const Json*> events_by_id;
  for (const StatusOr<Json>& reply : replies) {
    if (!reply.ok()) {
      continue;
    }
    for (const Json& event : reply->at("events")) {
      const Json*& known = events_by_id[format_member(event, "id")];
      known = known == nullptr || known->at("revision") < event.at("revision") ? &event : known;
    }
  }
  std::multimap<double, const Json*> events_by_time;
  for (const auto& [id, event] : events_by_id) {
    events_by_time.emplace(event->at("time_ms").get<double>(), event);
  }
  std::vector<Json> events;
  events.reserve(events_by_time.size());
  for (const auto& [time_ms, event] : events_by_time) {
    events.push_back(*event);
  }
  return events;
}

// Returns the last `max_count` of the events that are new or amended, and updates `revisions`.
Json select_changed_events(std::vector<Json> events, RevisionsById& revisions, size_t max_count) {
  std::erase_if(events, [&](const Json& event) {
    const auto revision = event.at("revision").get<uint32_t>();
    const auto [entry, is_new] = revisions.emplace(format_member(event, "id"), revision);
    return !is_new && std::exchange(entry->second, std::max(entry->second, revision)) >= revision;
  });
  events.erase(events.begin(),
               events.end() - static_cast<ptrdiff_t>(std::min(events.size(), max_count)));
  return events;
}

std::string format_event(const Json& event) {
  const absl::Time time = absl::FromUnixMillis(event.at("time_ms").get<int64_t>());
  std::string text = fmt::format(
      "{}  {}  {:9}  {}\n", absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", time, absl::UTCTimeZone()),
      format_member(event, "controller"), format_member(event, "kind"),
      format_member(event, "message"));
  if (event.contains("phases_ms")) {
    std::string phases;
    for (const auto& phase : event.at("phases_ms").items()) {
      phases += fmt::format("{}{} {:.1f}", phases.empty() ? "" : ", ", phase.key(),
                            phase.value().get<double>());
    }
    text +=
        fmt::format("{:40}pause {:.1f} ms ({})\n", "", event.at("pause_ms").get<double>(), phases);
  }
  return text;
}

std::string format_events(const Json& document) {
  std::string text;
  for (const Json& event : document.at("events")) {
    text += format_event(event);
  }
  return text;
}

Status print_events(ArraySession& session, size_t max_count, bool should_follow) {
  ASSIGN_OR_RETURN(auto clients, ControllerClients::create(session.client.get_profile()));
  ASSIGN_OR_RETURN(const auto first_replies, clients.query_both("/v1/events"));
  RevisionsById revisions;
  Json events = select_changed_events(merge_events(first_replies), revisions, max_count);
  if (!should_follow) {
    return session.print_result(Json{{"events", std::move(events)}}, format_events);
  }
  while (std::ferror(stdout) == 0) {
    for (const Json& event : events) {
      std::fputs((session.json_output ? event.dump() + "\n" : format_event(event)).c_str(), stdout);
    }
    std::fflush(stdout);
    std::this_thread::sleep_for(follow_interval);
    // It continues through a restart of both controllers.
    const auto replies = clients.query_both("/v1/events");
    events = replies.ok() ? select_changed_events(merge_events(*replies), revisions, SIZE_MAX)
                          : Json::array();
  }
  return {};
}

}  // namespace

void add_events_command(const Command& program) {
  const Command command =
      program.add_subcommand("events", "Show the event log, with the phases of each takeover");
  const std::string& limit = command.add_option("--limit", "Show this many latest events", "50");
  const bool& should_follow = command.add_flag("--follow", "Keep printing new and amended events");
  set_array_action(command, [&](ArraySession& session) {
    const StatusOr<uint32_t> max_count = parse_count<UINT32_MAX>(limit);
    return max_count.ok() ? print_events(session, *max_count, should_follow)
                          : make_input_error("--limit: {}", get_message(max_count.status()));
  });
}

}  // namespace dyad::cli
