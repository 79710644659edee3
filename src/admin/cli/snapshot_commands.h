// The commands of docs/snapshots.md.
#pragma once

#include "admin/cli/array_session.h"

namespace dyad::cli {

void add_snapshot_commands(const Command& program);
void add_schedule_commands(const Command& program);

// Sends a change that needs a snapshot's data on the drives, and repeats it until they have it.
StatusOr<Json> post_after_destage(ArraySession& session, const std::string& path, const Json& body);

// `restore` lists the names of its volumes as "volumes".
Status wait_for_restore(ArraySession& session, const Json& restore);

// Returns null for an empty `text`.
StatusOr<Json> parse_seconds(std::string_view option_name, const std::string& text);

}  // namespace dyad::cli
