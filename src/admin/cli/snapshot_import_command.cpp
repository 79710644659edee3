#include <absl/strings/escaping.h>

#include <condition_variable>
#include <thread>

#include "admin/cli/backup_transfer.h"
#include "admin/cli/snapshot_commands.h"
#include "admin/cli/stream_file.h"
#include "common/backup_stream/stream_reader.h"
#include "common/config/array_config.h"
#include "common/config/credentials.h"
#include "common/config/names.h"

namespace dyad::cli {
namespace {

constexpr Duration lease_request_interval = 5s;
constexpr Duration import_change_timeout = 2min;

// Sends a stream's records to the hidden volume, and discards what a clone has beyond them.
class Importer {
 public:
  Importer(const ArraySession& session, const Json& import)
      : client_(session, import.at("owner")),
        path_(fmt::format("/v1/imports/{}/data", format_member(import, "name"))),
        size_bytes_(import.at("size_bytes")),
        is_clone_(import.at("is_new_volume") == false) {}

  Status send_stream(backup::StreamReader& reader, TransferProgress& progress) {
    const backup::StreamHeader& header = reader.get_header();
    const bool discards_gaps = is_clone_ && !header.is_incremental();
    uint64_t end_offset = 0;
    while (true) {
      ASSIGN_OR_RETURN(const std::optional<backup::Record> record, reader.read_record());
      if (!record) {
        break;
      }
      RETURN_IF_ERROR(discards_gaps ? discard_range(end_offset, record->header.offset_bytes)
                                    : Status());
      RETURN_IF_ERROR(reserve_record(record->payload.size()));
      chunk_.append(view_text(view_struct(record->header))).append(view_text(record->payload));
      end_offset = record->header.get_end_offset();
      progress.add_record(record->payload.size(), end_offset);
    }
    RETURN_IF_ERROR(discard_range(discards_gaps ? end_offset : header.size_bytes, size_bytes_));
    RETURN_IF_ERROR(start_chunk());
    return pipeline_.finish_chunks();
  }

 private:
  Status discard_range(uint64_t offset_bytes, uint64_t end_offset) {
    if (offset_bytes < end_offset) {
      RETURN_IF_ERROR(reserve_record(0));
      backup::append_record(chunk_, backup::RecordKind::zeros, offset_bytes,
                            end_offset - offset_bytes);
    }
    return {};
  }

  Status reserve_record(size_t payload_bytes) {
    if (record_count_ == backup::max_chunk_record_count ||
        chunk_.size() + sizeof(backup::RecordHeader) + payload_bytes > backup::max_chunk_bytes) {
      RETURN_IF_ERROR(start_chunk());
    }
    ++record_count_;
    chunk_.reserve(backup::max_chunk_bytes);
    return {};
  }

  Status start_chunk() {
    record_count_ = 0;
    return pipeline_.start_chunk([this, records = std::exchange(chunk_, {})] {
      return client_.send_request("POST", path_, records);
    });
  }

  // A request without records renews the lease, which a slow pipe must not end.
  void renew_lease(const std::stop_token& stop) {
    std::mutex mutex;
    std::condition_variable_any stopped;
    std::unique_lock lock(mutex);
    while (!stopped.wait_for(lock, stop, lease_request_interval,
                             [&] { return stop.stop_requested(); })) {
      client_.send_request("POST", path_).IgnoreError();  // The next chunk reports it.
    }
  }

  DataClient client_;
  const std::string path_;
  const uint64_t size_bytes_;
  const bool is_clone_;
  std::string chunk_;
  size_t record_count_ = 0;
  ChunkPipeline pipeline_{[](const std::string&) { return Status(); }};
  std::jthread lease_thread_{[this](const std::stop_token& stop) { renew_lease(stop); }};
};

// kUnavailable means that nothing was changed. A takeover must not waste the transfer.
StatusOr<Json> post_until_available(ArraySession& session, const std::string& path,
                                    const Json& body) {
  const TimePoint deadline = std::chrono::steady_clock::now() + import_change_timeout;
  StatusOr<Json> reply;
  do {
    reply = post_after_destage(session, path, body);
  } while (absl::IsUnavailable(reply.status()) && std::chrono::steady_clock::now() < deadline);
  return reply;
}

// The replaced contents need no snapshot if they are those of the base, or if there were none.
void delete_redundant_undo(ArraySession& session, Json& result) {
  const SnapshotSelection selection{format_member(result, "volume"),
                                    format_member(result, "undo_snapshot"),
                                    format_member(result, "base_snapshot")};
  DataClient client(session);
  const auto refuse = [](const ChangedRange&) { return absl::CancelledError("it has changes"); };
  if (visit_changes(client, selection, refuse).ok() &&
      session.client.send_change("DELETE", "/v1/snapshots/" + selection.snapshot_name).ok()) {
    result["undo_snapshot"] = nullptr;
  }
}

StatusOr<Json> transfer_stream(ArraySession& session, backup::StreamReader& reader,
                               const Json& fields, TransferProgress& progress) {
  const std::string name = "import-" + format_uuid(generate_uuid(fill_secure_random));
  Json body = fields;
  body["name"] = name;
  ASSIGN_OR_RETURN(const Json import, post_after_destage(session, "/v1/imports", body));
  Importer importer(session, import);
  const Status status = importer.send_stream(reader, progress);
  StatusOr<Json> result =
      status.ok() ? post_until_available(session, "/v1/imports/" + name + "/finish", fields)
                  : status;
  if (result.ok() || (status.ok() && absl::IsUnknown(result.status()))) {
    return result;
  }
  session.client.send_change("DELETE", "/v1/imports/" + name).IgnoreError();  // Or it expires.
  return make_error(result.status().code(), "{}; volume '{}' is unchanged",
                    get_message(result.status()), format_member(fields, "volume"));
}

Status import_stream(ArraySession& session, const std::string& volume_name, const std::string& path,
                     bool force) {
  RETURN_IF_ERROR(validate_name("volume", volume_name));
  ASSIGN_OR_RETURN(StreamFile file, StreamFile::open_input(path));
  ASSIGN_OR_RETURN(backup::StreamReader reader,
                   backup::StreamReader::open(std::bind_front(&StreamFile::read_bytes, &file)));
  const backup::StreamHeader& header = reader.get_header();
  TransferProgress progress(session, header.size_bytes);
  const Json fields{{"volume", volume_name},
                    {"header", absl::Base64Escape(std::string(view_text(view_struct(header))))},
                    {"force", force}};
  ASSIGN_OR_RETURN(Json result, transfer_stream(session, reader, fields, progress));
  if (result.contains("deleted")) {
    return session.print_result(result, format_later_deletion);
  }
  if (!result.at("undo_snapshot").is_null()) {
    RETURN_IF_ERROR(wait_for_restore(session, {{"volumes", {volume_name}}}));
    delete_redundant_undo(session, result);
  }
  result["data_bytes"] = progress.get_data_bytes();
  return session.print_result(result, [&](const Json&) {
    const std::string undo_name = format_member(result, "undo_snapshot");
    return fmt::format(
        "Imported {}@{}: {}.\n{}", volume_name, format_member(result, "snapshot"),
        progress.format_total(),
        undo_name.empty()
            ? ""
            : fmt::format("For 24 hours, snapshot {} has the replaced data.\n", undo_name));
  });
}

}  // namespace

void add_import_command(const Command& parent) {
  const Command command = parent.add_subcommand(
      "import", "Create or update a volume from a stream, and keep that as a snapshot");
  const std::string& volume_name =
      command.add_argument("VOLUME", "A new volume, or one whose contents are replaced");
  const std::string& path = command.add_argument("FILE", "The file, or - for standard input");
  const bool& force = command.add_flag(
      "--force", "Even if a host is connected to the volume, or recently lost its NSID or LUN");
  set_array_action(command, [&](ArraySession& session) {
    return import_stream(session, volume_name, path, force);
  });
}

}  // namespace dyad::cli
