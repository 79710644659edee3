#include "admin/cli/backup_transfer.h"
#include "common/base/text_table.h"

namespace dyad::cli {
namespace {

StatusOr<Json> fetch_differences(ArraySession& session, const std::string& old_text,
                                 const std::string& new_text) {
  ASSIGN_OR_RETURN(const SnapshotSelection base, parse_snapshot_selection(old_text));
  ASSIGN_OR_RETURN(SnapshotSelection selection, parse_snapshot_selection(new_text));
  if (base.volume_name != selection.volume_name) {
    return make_input_error("both snapshots must be of one volume, not of '{}' and '{}'",
                            base.volume_name, selection.volume_name);
  }
  selection.base_name = base.snapshot_name;
  // Unlike a request for data, this fails at once if the array is unreachable.
  ASSIGN_OR_RETURN(const Json volume,
                   session.client.get_document("/v1/volumes/" + selection.volume_name));
  DataClient client(session, volume.at("owner"));
  std::vector<ChangedRange> ranges;
  RETURN_IF_ERROR(visit_changes(client, selection, [&](const ChangedRange& range) {
    if (!ranges.empty() && ranges.back().has_data == range.has_data &&
        ranges.back().offset_bytes + ranges.back().length_bytes == range.offset_bytes) {
      ranges.back().length_bytes += range.length_bytes;
    } else {
      ranges.push_back(range);
    }
    return Status();
  }));
  Json documents = Json::array();
  uint64_t data_bytes = 0;
  uint64_t zero_bytes = 0;
  for (const ChangedRange& range : ranges) {
    (range.has_data ? data_bytes : zero_bytes) += range.length_bytes;
    documents.push_back({{"offset_bytes", range.offset_bytes},
                         {"length_bytes", range.length_bytes},
                         {"kind", range.has_data ? "data" : "zeros"}});
  }
  return Json{
      {"data_bytes", data_bytes}, {"zero_bytes", zero_bytes}, {"ranges", std::move(documents)}};
}

std::string format_differences(const Json& differences) {
  TextTable table{{"OFFSET", "LENGTH", "KIND"}};
  for (const Json& range : differences.at("ranges")) {
    table.push_back({format_member(range, "offset_bytes"), format_member(range, "length_bytes"),
                     format_member(range, "kind")});
  }
  return fmt::format("{}{} written, {} discarded\n", format_table(table),
                     format_size_member(differences, "data_bytes"),
                     format_size_member(differences, "zero_bytes"));
}

}  // namespace

void add_diff_command(const Command& parent) {
  const Command command =
      parent.add_subcommand("diff", "List the byte ranges that changed between two snapshots");
  const std::string& old_text = command.add_argument("OLD", "VOLUME@SNAPSHOT");
  const std::string& new_text = command.add_argument("NEW", "VOLUME@SNAPSHOT");
  set_array_action(command, [&](ArraySession& session) {
    return session.print_result(fetch_differences(session, old_text, new_text), format_differences);
  });
}

}  // namespace dyad::cli
