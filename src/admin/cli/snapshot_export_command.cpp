#include <absl/strings/escaping.h>

#include "admin/cli/backup_transfer.h"
#include "admin/cli/stream_file.h"
#include "common/backup_stream/stream_reader.h"
#include "common/config/names.h"

namespace dyad::cli {
namespace {

// Returns the records of a part of the volume.
StatusOr<std::string> download_records(DataClient& client, const SnapshotSelection& selection,
                                       uint64_t offset_bytes, uint64_t end_offset) {
  std::string records;
  while (offset_bytes < end_offset) {
    const std::string path =
        fmt::format("{}&end={}", selection.format_path("export-data", offset_bytes), end_offset);
    ASSIGN_OR_RETURN(std::string reply, client.send_request("POST", path));
    const size_t record_bytes = subtract_saturating(reply.size(), sizeof(backup::RecordHeader));
    Bytes tail = view_bytes(reply).subspan(record_bytes);
    ASSIGN_OR_RETURN(const backup::RecordHeader end, backup::take_record_header(tail));
    if (end.kind != backup::RecordKind::end || end.offset_bytes <= offset_bytes) {
      return make_error(StatusCode::kInternal, "the array's reply for offset_bytes={} has no end",
                        offset_bytes);
    }
    offset_bytes = end.offset_bytes;
    reply.resize(record_bytes);
    if (records.empty()) {
      records = std::move(reply);
    } else {
      records += reply;
    }
  }
  return records;
}

// Divides the changes into chunks, and writes their records as one stream.
class Exporter {
 public:
  Exporter(DataClient& client, const SnapshotSelection& selection,
           const backup::StreamHeader& header, StreamFile& file, TransferProgress& progress)
      : client_(client), selection_(selection), header_(header), file_(file), progress_(progress) {}

  Status write_stream() {
    RETURN_IF_ERROR(file_.write_bytes(view_struct(header_)));
    RETURN_IF_ERROR(visit_changes(client_, selection_,
                                  [this](const ChangedRange& range) { return add_range(range); }));
    RETURN_IF_ERROR(start_chunk());
    RETURN_IF_ERROR(pipeline_.finish_chunks());
    std::string end_record;
    sequence_.append_end_record(end_record);
    RETURN_IF_ERROR(file_.write_bytes(view_bytes(end_record)));
    return file_.finish_output();
  }

 private:
  struct Chunk {
    uint64_t offset_bytes = 0;
    uint64_t end_offset = 0;
    uint64_t data_bytes = 0;
    size_t range_count = 0;
  };

  Status add_range(ChangedRange range) {
    while (range.length_bytes > 0) {
      const uint64_t length_bytes =
          range.has_data
              ? std::min(range.length_bytes, backup::max_chunk_data_bytes - chunk_.data_bytes)
              : range.length_bytes;
      chunk_.offset_bytes = chunk_.range_count++ == 0 ? range.offset_bytes : chunk_.offset_bytes;
      chunk_.end_offset = range.offset_bytes += length_bytes;
      chunk_.data_bytes += range.has_data ? length_bytes : 0;
      range.length_bytes -= length_bytes;
      if (chunk_.data_bytes == backup::max_chunk_data_bytes ||
          chunk_.range_count == backup::max_chunk_record_count) {
        RETURN_IF_ERROR(start_chunk());
      }
    }
    return {};
  }

  Status start_chunk() {
    return pipeline_.start_chunk([this, chunk = std::exchange(chunk_, {})] {
      return download_records(client_, selection_, chunk.offset_bytes, chunk.end_offset);
    });
  }

  Status write_records(const std::string& records) {
    for (Bytes input = view_bytes(records); !input.empty();) {
      ASSIGN_OR_RETURN(const backup::Record record, backup::take_record(input));
      RETURN_IF_ERROR(sequence_.add_record(record.header));
      progress_.add_record(record.payload.size(), sequence_.get_end_offset());
    }
    return file_.write_bytes(view_bytes(records));
  }

  DataClient& client_;
  const SnapshotSelection& selection_;
  const backup::StreamHeader& header_;
  StreamFile& file_;
  TransferProgress& progress_;
  backup::RecordSequence sequence_{header_};
  Chunk chunk_;
  ChunkPipeline pipeline_{[this](const std::string& records) { return write_records(records); }};
};

Status export_snapshot(ArraySession& session, const SnapshotSelection& requested,
                       const std::string& path) {
  ASSIGN_OR_RETURN(
      const Json reply,
      session.post_change(fmt::format("/v1/volumes/{}/export", requested.volume_name),
                          {{"snapshot", requested.snapshot_name}, {"since", requested.base_name}}));
  SnapshotSelection selection = requested;
  selection.stream_id = reply.at("stream_id");
  std::string header_bytes;
  absl::Base64Unescape(reply.at("header").get<std::string>(), &header_bytes);
  ASSIGN_OR_RETURN(const backup::StreamHeader header,
                   backup::decode_stream_header(view_bytes(header_bytes)));
  ASSIGN_OR_RETURN(StreamFile file, StreamFile::open_output(path));
  DataClient client(session, reply.at("owner"));
  TransferProgress progress(session, header.size_bytes);
  RETURN_IF_ERROR(Exporter(client, selection, header, file, progress).write_stream());

  const Json result{{"volume", selection.volume_name},
                    {"snapshot", selection.snapshot_name},
                    {"since", header.is_incremental() ? Json(selection.base_name) : Json()},
                    {"size_bytes", header.size_bytes},
                    {"data_bytes", progress.get_data_bytes()}};
  const std::string text = fmt::format("Exported {}@{}: {}.", selection.volume_name,
                                       selection.snapshot_name, progress.format_total());
  fmt::print(file.is_standard_output() ? stderr : stdout, "{}\n",
             session.json_output ? result.dump(2) : text);
  return {};
}

}  // namespace

void add_export_command(const Command& parent) {
  const Command command =
      parent.add_subcommand("export", "Write a snapshot of one volume as a checksummed stream");
  const std::string& source = command.add_argument("SOURCE", "VOLUME@SNAPSHOT");
  const std::string& path = command.add_argument("FILE", "The file, or - for standard output");
  const std::string& base_name =
      command.add_option("--since", "Only the changes since this snapshot of the volume");
  set_array_action(command, [&](ArraySession& session) -> Status {
    ASSIGN_OR_RETURN(SnapshotSelection selection, parse_snapshot_selection(source));
    const std::string prefix = selection.volume_name + "@";
    selection.base_name = base_name.substr(base_name.starts_with(prefix) ? prefix.size() : 0);
    RETURN_IF_ERROR(base_name.empty() ? Status() : validate_name("snapshot", selection.base_name));
    return export_snapshot(session, selection, path);
  });
}

}  // namespace dyad::cli
