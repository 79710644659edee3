#include "controller/management/telemetry/event_file.h"

#include <fcntl.h>
#include <unistd.h>

#include "common/base/bytes.h"
#include "common/base/file.h"
#include "common/base/log.h"

namespace dyad::telemetry {
namespace {

constexpr size_t max_file_bytes = 4 * mib;

}  // namespace

EventFile::EventFile(std::string path)
    : path_(std::move(path)),
      writer_([this](const std::stop_token& stop_token) { run_writer(stop_token); }) {}

StatusOr<std::vector<wire::Event>> EventFile::load_events() const {
  const StatusOr<std::string> contents = read_file(path_, max_file_bytes);
  if (absl::IsNotFound(contents.status())) {
    return std::vector<wire::Event>();
  }
  RETURN_IF_ERROR(contents.status());
  wire::EventFile file;
  if (!file.ParseFromString(*contents) || file.format_version() != format_version) {
    return make_input_error("{} is corrupt, or its format_version is not {}", path_,
                            format_version);
  }
  return std::vector(file.events().begin(), file.events().end());
}

void EventFile::save_events(std::vector<wire::Event> events) {
  const std::lock_guard lock(mutex_);
  pending_events_ = std::move(events);
  changed_.notify_one();
}

void EventFile::run_writer(const std::stop_token& stop_token) {
  ::pthread_setname_np(::pthread_self(), "event-file");
  Status last_status;
  while (const auto events = wait_for_events(stop_token)) {
    const Status status = write_events(*events);
    if (std::exchange(last_status, status).ok() && !status.ok()) {
      log_warning("cannot save the event log: {}", get_message(status));
    }
  }
}

std::optional<std::vector<wire::Event>> EventFile::wait_for_events(
    const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, stop_token, [this] { return pending_events_.has_value(); });
  return std::exchange(pending_events_, std::nullopt);
}

Status EventFile::write_events(const std::vector<wire::Event>& events) const {
  wire::EventFile file;
  file.set_format_version(format_version);
  file.mutable_events()->Add(events.begin(), events.end());
  const std::string contents = file.SerializeAsString();

  const std::string temporary_path = path_ + ".new";
  ASSIGN_OR_RETURN(const FileDescriptor descriptor,
                   open_file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC));
  errno = ENOSPC;  // The cause of a short write.
  if (::write(descriptor.get(), contents.data(), contents.size()) != std::ssize(contents) ||
      ::rename(temporary_path.c_str(), path_.c_str()) != 0) {
    return make_errno_error("cannot write " + path_);
  }
  return {};
}

}  // namespace dyad::telemetry
