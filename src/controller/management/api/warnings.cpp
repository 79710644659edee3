#include "controller/management/api/warnings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <algorithm>
#include "common/base/limits.h"
#include "common/base/units.h"
#include "controller/control_plane/drive_health.h"
#include "controller/control_plane/lost_blocks.h"
#include "controller/management/api/health.h"
#include "controller/management/api/pool.h"

namespace dyad::api {
namespace {

// Far above the age of a partner's report.
constexpr uint64_t max_clock_offset_seconds = 10;

void check_controller(const ArrayView& view, Slot slot, upgrade::Obstacles& warnings) {
  const wire::ControllerReport& report = get_live_report(view, slot);
  for (const std::string& error : report.listen_errors()) {
    warnings.push_back({"listen_failed", fmt::format("Controller {}: {}.", to_string(slot), error),
                        "Configure the address on its machine, or free the port. It retries."});
  }
  if (report.portals().state() == wire::PortalReport::FAILED) {
    warnings.push_back(
        {"portal_takeover_failed",
         fmt::format("Controller {} cannot move portal addresses: {}.", to_string(slot),
                     report.portals().cause()),
         "Start dyad-portals.service on its machine. Until then, hosts need the host settings."});
  }
  if (const uint64_t error_count = report.recent_io().error_count()) {
    warnings.push_back(
        {"media_errors",
         fmt::format("Controller {} returned {} media error(s) to hosts in the last 10 s.",
                     to_string(slot), error_count),
         "Run 'dyad iostat --by volume' and 'dyad drive list'."});
  }
}

void check_store_commits(const ArrayView& view, upgrade::Obstacles& warnings) {
  const auto is_waiting = [&](Slot slot) {
    return get_live_report(view, slot).awaits_store_commit();
  };
  if (view.enclosure_reachable && std::ranges::any_of(all_slots, is_waiting)) {
    warnings.push_back(
        {"store_commit_stalled",
         "Host writes wait, because the enclosure does not commit to reservations.mdb.",
         "Read the enclosure's log, and check that file and its disk. Writes resume by "
         "themselves."});
  }
}

void check_pathless_hosts(const ArrayView& view, upgrade::Obstacles& warnings) {
  std::vector<std::string> names;
  for (const wire::HostConfig& host : view.config->hosts()) {
    const auto reports_host = [&](Slot slot) {
      return std::ranges::count(get_live_report(view, slot).pathless_host_ids(), host.id()) > 0;
    };
    if (std::ranges::any_of(all_slots, reports_host) && !is_host_connected(view, host.id())) {
      names.push_back(host.name());
    }
  }
  if (!names.empty()) {
    warnings.push_back(
        {"host_has_no_path",
         fmt::format("{} host(s) have had no path since a controller went offline: {}.",
                     names.size(), absl::StrJoin(names, ", ")),
         "Connect them to a running controller: see 'dyad host connect'."});
  }
}

std::string format_sentence(std::string clause) {
  clause.front() = absl::ascii_toupper(clause.front());
  return clause + ".";
}

void check_drive_space(const ArrayView& view, upgrade::Obstacles& warnings) {
  const FileSystemSpace& space = view.enclosure.space;
  const uint64_t allocated_bytes = get_allocated_bytes(*view.config);
  if (!space.is_exhausted && space.free_bytes < std::min(space.total_bytes / 10, allocated_bytes)) {
    warnings.push_back(
        {"drive_space_low",
         fmt::format("The drives' file system has only {} of free space.",
                     format_size(space.free_bytes)),
         "Enlarge it, delete a volume, or discard unused blocks, for example with fstrim."});
  }
  const uint64_t capacity_bytes = view.drive_bytes * drive_count;
  if (view.config->has_store()) {
    add_pool_warnings(view, warnings);
  } else if (allocated_bytes > capacity_bytes - capacity_bytes / 10) {
    warnings.push_back({"capacity_low",
                        fmt::format("Volumes have {} of the drives' {}.",
                                    format_size(allocated_bytes), format_size(capacity_bytes)),
                        "Existing volumes are not affected. Delete one before you need more."});
  }
}

void check_failed_part(const ArrayView& view, Slot slot, upgrade::Obstacles& warnings) {
  const std::string_view partner = to_string(get_partner(slot));
  const auto add_warning = [&](const char* code, std::string_view cause, std::string_view checks) {
    warnings.push_back(
        {code, fmt::format("Controller {} stopped mirroring because {}.", to_string(slot), cause),
         fmt::format("Check {}. Mirroring resumes by itself.", checks)});
  };
  constexpr std::string_view link_checks = "the link's cables, MTU, packet loss, delay and speed";
  switch (get_live_report(view, slot).failed_part()) {
    case wire::SILENT_MIRROR_LINK:
      add_warning("mirror_link_failed", "the mirror link was silent", link_checks);
      break;
    case wire::SLOW_MIRROR_LINK:
      add_warning("mirror_link_slow", "the mirror link was slow", link_checks);
      break;
    case wire::PARTNER_IO_THREAD:
      add_warning("io_thread_slow", fmt::format("an I/O thread of controller {} was slow", partner),
                  "that machine's CPUs, memory and cache device");
      break;
    case wire::PARTNER_ENCLOSURE_LINK:
      add_warning(
          "enclosure_link_slow",
          fmt::format("heartbeats on the enclosure link of controller {} were late", partner),
          link_checks);
      break;
    default:
      break;
  }
}

void check_clocks(const ArrayView& view, upgrade::Obstacles& warnings) {
  const auto [earlier_us, later_us] = std::minmax({get_live_report(view, Slot::a).unix_time_us(),
                                                   get_live_report(view, Slot::b).unix_time_us()});
  const uint64_t offset_seconds = (later_us - earlier_us) / 1'000'000;
  // A booting controller repeats one report in its mailbox, so only the session's is current.
  if (view.mirror_connected && earlier_us != 0 && offset_seconds > max_clock_offset_seconds) {
    warnings.push_back(
        {"clock_offset",
         fmt::format("The controllers' clocks differ by {} s, so events are listed out of order.",
                     offset_seconds),
         "Synchronize the clocks of both machines, for example with NTP."});
  }
}

void check_audit_backlog(const wire::AuditForwarding& server, upgrade::Obstacles& warnings) {
  constexpr Duration max_backlog_age = 1min;
  const int64_t start_ms = server.backlog_unix_time_ms();
  if (start_ms != 0 && start_ms < get_unix_time_ms() - max_backlog_age / 1ms) {
    warnings.push_back({"audit_not_forwarded",
                        fmt::format("Audit entries have waited for the syslog server since {}.",
                                    format_unix_time(start_ms)),
                        "Run 'dyad audit forward' for the error, and check the server."});
  }
}

void check_certificate_expiry(const wire::AccessConfig& access, upgrade::Obstacles& warnings) {
  constexpr Duration notice_period = 14 * 24h;
  const int64_t expiry_ms = access.imported_expiry_unix_time_ms();
  if (expiry_ms != 0 && expiry_ms < get_unix_time_ms() + notice_period / 1ms) {
    warnings.push_back({"certificate_expiring",
                        fmt::format("The imported certificate is valid only until {}.",
                                    format_unix_time(expiry_ms)),
                        "Renew it, and run 'dyad certificate import'."});
  }
}

}  // namespace

upgrade::Obstacles find_warnings(const ArrayView& view) {
  upgrade::Obstacles warnings;
  // Summaries show only the first warning, so those that hosts notice come first.
  add_wait_warnings(view, warnings);
  if (const std::string description = describe_lost_blocks(view); !description.empty()) {
    warnings.push_back({"blocks_lost", description + ".",
                        fmt::format("Restore the blocks that {}. A write clears the error.",
                                    view.config->has_store() ? "'dyad volume lost-blocks' lists"
                                                             : "the controllers' logs list")});
  }
  for (const auto& [code, cause, remedy] : find_drive_faults(view)) {
    warnings.push_back({code, format_sentence(cause), format_sentence(remedy)});
  }
  check_store_commits(view, warnings);
  check_pathless_hosts(view, warnings);
  check_drive_space(view, warnings);
  add_snapshot_warnings(view, warnings);
  check_clocks(view, warnings);
  for (const Slot slot : all_slots) {
    check_controller(view, slot, warnings);
    check_failed_part(view, slot, warnings);
    const wire::ControllerReport& report = get_live_report(view, slot);
    if (report.stalled_volume_count() > 0) {
      warnings.push_back({"destage_stalled",
                          fmt::format("Controller {} cannot destage {} volume(s).", to_string(slot),
                                      report.stalled_volume_count()),
                          "Run 'dyad drive list', or find the unreadable record in its log."});
    }
    // In any other state the diagnosis explains the missing paths.
    const auto host_names = list_dependent_hosts(view, slot);
    if (view.state == RedundancyState::redundant && !host_names.empty()) {
      warnings.push_back({"host_paths_not_redundant",
                          fmt::format("{} host(s), such as '{}', have paths only to controller {}.",
                                      host_names.size(), host_names.front(), to_string(slot)),
                          "Connect the paths that 'dyad host paths' shows as disconnected."});
    }
  }
  check_audit_backlog(view.config->audit_forwarding(), warnings);
  check_certificate_expiry(view.config->access(), warnings);
  return warnings;
}

}  // namespace dyad::api
