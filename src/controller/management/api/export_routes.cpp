// `dyad snapshot diff` and `export`. The controllers keep no state for either, so any request can
// go to either one. See docs/backup.md.
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <nlohmann/json.hpp>

#include "common/backup_stream/import_edits.h"
#include "common/backup_stream/stream_reader.h"
#include "controller/management/api/routes.h"
#include "controller/management/api/volume_access.h"

namespace dyad::api {
namespace {

constexpr Duration max_listing_duration = 200ms;

struct ExportSource {
  ArrayView view;
  VolumeId volume_id = 0;
  backup::StreamHeader header;
  VersionQuery query;
};

// An empty `base_name` selects a whole stream.
StatusOr<ExportSource> find_export_source(RequestContext& context, const std::string& volume_name,
                                          const std::string& snapshot_name,
                                          const std::string& base_name) {
  ExportSource source;
  ASSIGN_OR_RETURN(source.view, context.get_view());
  const RecordSet& records = *source.view.records;
  ASSIGN_OR_RETURN(const wire::VolumeConfig* volume, find_volume(*source.view.config, volume_name));
  ASSIGN_OR_RETURN(const backup::VolumeSnapshot exported,
                   backup::find_volume_snapshot(records, *volume, snapshot_name));
  std::optional<backup::VolumeSnapshot> base;
  if (!base_name.empty()) {
    ASSIGN_OR_RETURN(base, backup::find_volume_snapshot(records, *volume, base_name));
  }
  source.volume_id = volume->id();
  source.header = backup::build_stream_header(*volume, exported, base);
  source.query = {.version_id = exported.member.version_id(),
                  .base_version_id = base ? base->member.version_id() : 0,
                  .end_offset_bytes = exported.member.size_bytes()};
  return source;
}

// RequestFields would take a snapshot that is named "true" for a boolean.
std::string get_query_text(const RequestContext& context, const std::string& name) {
  const auto& parameters = context.get_request().parameters;
  const auto parameter = parameters.find(name);
  return parameter != parameters.end() ? parameter->second : std::string();
}

StatusOr<uint64_t> get_query_offset(const RequestContext& context, const std::string& name,
                                    uint64_t default_offset, uint64_t size_bytes) {
  const std::string text = get_query_text(context, name);
  uint64_t offset = default_offset;
  if (!text.empty() && (!absl::SimpleAtoi(text, &offset) || offset > size_bytes ||
                        (offset % page_bytes != 0 && offset != size_bytes))) {
    return make_input_error("invalid {} '{}': expected a multiple of {} up to {}", name, text,
                            page_bytes, size_bytes);
  }
  return offset;
}

// Also applies the parameter "end".
StatusOr<ExportSource> find_queried_source(RequestContext& context,
                                           const std::string& volume_name) {
  ASSIGN_OR_RETURN(ExportSource source,
                   find_export_source(context, volume_name, get_query_text(context, "snapshot"),
                                      get_query_text(context, "since")));
  const std::string stream_id = get_query_text(context, "stream_id");
  if (!stream_id.empty() && stream_id != fmt::format("{:016x}", source.header.checksum)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "a snapshot was deleted and created again during the export");
  }
  uint64_t& end_offset = source.query.end_offset_bytes;
  ASSIGN_OR_RETURN(end_offset, get_query_offset(context, "end", end_offset, end_offset));
  return source;
}

struct ByteRange {
  uint64_t offset_bytes = 0;
  uint64_t length_bytes = 0;
  bool has_data = false;
};

uint64_t sum_data_bytes(const std::vector<ByteRange>& ranges) {
  uint64_t byte_count = 0;
  for (const ByteRange& range : ranges) {
    byte_count += range.has_data ? range.length_bytes : 0;
  }
  return byte_count;
}

// Lists ranges from `offset_bytes` on, until a step has reached a limit. Returns where it ended.
StatusOr<uint64_t> list_ranges(VolumeAccess& access, const VersionQuery& query,
                               uint64_t offset_bytes, uint64_t max_data_bytes,
                               std::vector<ByteRange>& ranges) {
  const auto to_offset = [&](uint64_t page_index) {
    return std::min(page_index * page_bytes, query.end_offset_bytes);
  };
  const TimePoint end_time = std::chrono::steady_clock::now() + max_listing_duration;
  for (bool is_complete = false; !is_complete && offset_bytes < query.end_offset_bytes;) {
    ASSIGN_OR_RETURN(const auto report, access.report_ranges(query, offset_bytes));
    for (const ReportedRange& range : report->get_ranges()) {
      const uint64_t start = to_offset(range.first_page_index);
      ranges.push_back({start, to_offset(range.get_end_page_index()) - start, range.has_data != 0});
    }
    offset_bytes = to_offset(report->end_page_index);
    is_complete = ranges.size() >= backup::max_chunk_record_count ||
                  sum_data_bytes(ranges) >= max_data_bytes ||
                  std::chrono::steady_clock::now() >= end_time;
  }
  return offset_bytes;
}

StatusOr<Json> handle_list_changes(RequestContext& context, const std::string& name) {
  RETURN_IF_ERROR(context.read_fields({"snapshot", "since", "stream_id", "offset"}).status());
  ASSIGN_OR_RETURN(const ExportSource source, find_queried_source(context, name));
  const uint64_t size_bytes = source.header.size_bytes;
  ASSIGN_OR_RETURN(uint64_t offset, get_query_offset(context, "offset", 0, size_bytes));
  ASSIGN_OR_RETURN(VolumeAccess access, VolumeAccess::open(context, source.view, source.volume_id));
  std::vector<ByteRange> ranges;
  ASSIGN_OR_RETURN(offset, list_ranges(access, source.query, offset, UINT64_MAX, ranges));
  Json documents = Json::array();
  for (const ByteRange& range : ranges) {
    documents.push_back({{"offset_bytes", range.offset_bytes},
                         {"length_bytes", range.length_bytes},
                         {"kind", range.has_data ? "data" : "zeros"}});
  }
  return Json{{"ranges", std::move(documents)},
              {"next_offset", offset < size_bytes ? Json(offset) : Json()}};
}

// It changes nothing, but as a POST it is logged.
StatusOr<Json> handle_begin_export(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"snapshot", "since"}));
  ASSIGN_OR_RETURN(const std::string snapshot_name, fields.get_value<std::string>("snapshot"));
  ASSIGN_OR_RETURN(const std::string base_name, fields.get_value<std::string>("since", ""));
  ASSIGN_OR_RETURN(const ExportSource source,
                   find_export_source(context, name, snapshot_name, base_name));
  return Json{
      {"header", absl::Base64Escape(std::string(view_text(view_struct(source.header))))},
      {"stream_id", fmt::format("{:016x}", source.header.checksum)},
      {"owner", to_string(source.view.volumes.at(source.volume_id).owner.value_or(Slot::a))}};
}

// Keeps the ranges that fit into one chunk. Returns where the others begin, or else `end_offset`.
uint64_t limit_to_chunk(std::vector<ByteRange>& ranges, uint64_t end_offset) {
  uint64_t remaining_bytes = backup::max_chunk_data_bytes;
  for (size_t index = 0; index < ranges.size(); ++index) {
    if (ByteRange& range = ranges[index]; range.has_data && range.length_bytes > remaining_bytes) {
      range.length_bytes = remaining_bytes;
      end_offset = range.offset_bytes + remaining_bytes;
      ranges.resize(remaining_bytes > 0 ? index + 1 : index);
    } else {
      remaining_bytes -= range.has_data ? range.length_bytes : 0;
    }
  }
  return end_offset;
}

StatusOr<std::string> encode_ranges(VolumeAccess& access, const ExportSource& source,
                                    const std::vector<ByteRange>& ranges) {
  const uint64_t data_bytes = sum_data_bytes(ranges);
  const std::shared_ptr<std::byte[]> buffer =
      std::make_unique_for_overwrite<std::byte[]>(data_bytes);
  std::vector<VolumeOperation> reads;
  for (std::byte* data = buffer.get(); const ByteRange& range : ranges) {
    if (range.has_data) {
      reads.push_back({IoOperation::read_version, range.offset_bytes, range.length_bytes, data});
      data += range.length_bytes;
    }
  }
  RETURN_IF_ERROR(access.run_operations(reads, source.query, buffer));
  std::string records;
  records.reserve(data_bytes +
                  (ranges.size() + data_bytes / page_bytes + 1) * sizeof(backup::RecordHeader));
  for (auto read = reads.begin(); const ByteRange& range : ranges) {
    if (range.has_data) {
      backup::append_data(records, range.offset_bytes, {read++->data, range.length_bytes},
                          source.header.is_incremental());
    } else {
      backup::append_record(records, backup::RecordKind::zeros, range.offset_bytes,
                            range.length_bytes);
    }
  }
  return records;
}

// The reply ends with an end record that has no payload, and whose offset is the next request's.
StatusOr<Response> handle_export_data(RequestContext& context, const std::string& name) {
  RETURN_IF_ERROR(
      context.read_fields({"snapshot", "since", "stream_id", "offset", "end"}).status());
  ASSIGN_OR_RETURN(const ExportSource source, find_queried_source(context, name));
  const uint64_t end_offset = source.query.end_offset_bytes;
  ASSIGN_OR_RETURN(uint64_t offset, get_query_offset(context, "offset", 0, end_offset));
  ASSIGN_OR_RETURN(VolumeAccess access, VolumeAccess::open(context, source.view, source.volume_id));
  std::vector<ByteRange> ranges;
  ASSIGN_OR_RETURN(offset,
                   list_ranges(access, source.query, offset, backup::max_chunk_data_bytes, ranges));
  offset = limit_to_chunk(ranges, offset);
  Response response{.content_type = "application/octet-stream"};
  ASSIGN_OR_RETURN(response.body, encode_ranges(access, source, ranges));
  backup::append_record(response.body, backup::RecordKind::end, offset, 0);
  return response;
}

constexpr auto export_routes = std::to_array<Route>({
    {"GET", "/v1/volumes/*/changes", handle_list_changes},
    {"POST", "/v1/volumes/*/export", handle_begin_export},
    // Read-only tokens may use every GET route, and must not read data.
    {.method = "POST",
     .path_pattern = "/v1/volumes/*/export-data",
     .handle_raw = handle_export_data,
     .is_logged = false},
});

}  // namespace

std::span<const Route> get_export_routes() { return export_routes; }

}  // namespace dyad::api
