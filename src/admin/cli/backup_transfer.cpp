#include "admin/cli/backup_transfer.h"

#include "common/base/units.h"
#include "common/config/names.h"

namespace dyad::cli {
namespace {

// It outlasts a restart of both controllers, and the destage of a full cache.
constexpr Duration data_request_timeout = 2min;
constexpr size_t max_running_chunk_count = 6;
constexpr Duration progress_print_interval = 1s;

}  // namespace

StatusOr<std::string> DataClient::send_request(const std::string& method, const std::string& path,
                                               std::string_view body) {
  return client_.exchange_data(method, path, body, slot_, data_request_timeout);
}

std::string SnapshotSelection::format_path(std::string_view action, uint64_t offset_bytes) const {
  return fmt::format("/v1/volumes/{}/{}?snapshot={}&since={}&stream_id={}&offset={}", volume_name,
                     action, snapshot_name, base_name, stream_id, offset_bytes);
}

StatusOr<SnapshotSelection> parse_snapshot_selection(const std::string& text) {
  const size_t separator = text.find('@');
  if (separator == std::string::npos) {
    return make_input_error("invalid snapshot '{}': expected VOLUME@SNAPSHOT", text);
  }
  SnapshotSelection selection{text.substr(0, separator), text.substr(separator + 1)};
  RETURN_IF_ERROR(validate_name("volume", selection.volume_name));
  RETURN_IF_ERROR(validate_name("snapshot", selection.snapshot_name));
  return selection;
}

Status visit_changes(DataClient& client, const SnapshotSelection& selection,
                     absl::FunctionRef<Status(const ChangedRange&)> visit) {
  for (Json offset = 0; !offset.is_null();) {
    ASSIGN_OR_RETURN(const std::string reply,
                     client.send_request("GET", selection.format_path("changes", offset)));
    const Json page = Json::parse(reply);
    for (const Json& range : page.at("ranges")) {
      RETURN_IF_ERROR(
          visit({range.at("offset_bytes"), range.at("length_bytes"), range.at("kind") == "data"}));
    }
    offset = page.at("next_offset");
  }
  return {};
}

Status ChunkPipeline::start_chunk(std::function<Result()> transfer) {
  RETURN_IF_ERROR(consume_chunks(max_running_chunk_count - 1));
  chunks_.push_back(std::async(std::launch::async, std::move(transfer)));
  return {};
}

Status ChunkPipeline::consume_chunks(size_t remaining_count) {
  while (chunks_.size() > remaining_count) {
    const Result result = chunks_.front().get();
    chunks_.pop_front();
    RETURN_IF_ERROR(result.ok() ? consume_(*result) : result.status());
  }
  return {};
}

void TransferProgress::add_record(uint64_t data_bytes, uint64_t end_offset) {
  data_bytes_ += data_bytes;
  const TimePoint now = std::chrono::steady_clock::now();
  if (!is_silent_ && now - print_time_ >= progress_print_interval) {
    print_time_ = now;
    fmt::print(stderr, "At {}% of the volume: {}\n", end_offset * 100 / size_bytes_,
               format_total());
  }
}

std::string TransferProgress::format_total() const {
  const std::chrono::duration<double> duration = std::chrono::steady_clock::now() - start_time_;
  return fmt::format("{} of data in {:.1f} s ({:.0f} MB/s)", format_size(data_bytes_),
                     duration.count(), static_cast<double>(data_bytes_) / duration.count() / 1e6);
}

}  // namespace dyad::cli
