#include "enclosure/server/write_audit_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <charconv>
#include <mutex>
#include <optional>

#include "common/base/bytes.h"
#include "common/base/file.h"
#include "common/base/log.h"

namespace dyad::enclosure {
namespace {

constexpr std::string_view header_line = "dyad-write-audit version=1\n";
constexpr size_t max_file_bytes = 4 * gib;

class WriteAuditFile final : public WriteAudit {
 public:
  explicit WriteAuditFile(FileDescriptor file) : file_(std::move(file)) {}

  void record_write(const VolumeWriter& writer) override {
    // All reactors share the last writer: a copy on each would hide two writers that alternate.
    Partition& partition = partitions_[writer.volume_id % partitions_.size()];
    const std::lock_guard lock(partition.mutex);
    const auto [entry, is_new] = partition.last_writers.try_emplace(writer.volume_id, writer);
    if (is_new || entry->second != writer) {
      entry->second = writer;
      append_line(format_writer(writer));
    }
  }

 private:
  struct alignas(64) Partition {
    std::mutex mutex;
    std::map<VolumeId, VolumeWriter> last_writers;
  };

  void append_line(const std::string& line) {
    const std::lock_guard lock(file_mutex_);
    unwritten_text_ += line + '\n';
    const ssize_t byte_count =
        TEMP_FAILURE_RETRY(::write(file_.get(), unwritten_text_.data(), unwritten_text_.size()));
    if (byte_count < 0) {
      log_error("{}", get_message(make_errno_error("cannot append to the write audit")));
      return;
    }
    unwritten_text_.erase(0, byte_count);
  }

  std::array<Partition, 128> partitions_;
  std::mutex file_mutex_;
  FileDescriptor file_;
  std::string unwritten_text_;  // What a full file system refused is retried with the next line.
};

// Returns the file without an unterminated last line, which an interrupted append leaves.
StatusOr<std::string> read_complete_lines(const std::string& path) {
  ASSIGN_OR_RETURN(std::string text, read_file(path, max_file_bytes));
  if (!text.starts_with(header_line)) {
    return make_input_error("{} is not a write audit of version 1", path);
  }
  text.resize(text.rfind('\n') + 1);
  return text;
}

bool take_prefix(std::string_view& text, std::string_view prefix) {
  const bool matches = text.starts_with(prefix);
  text.remove_prefix(matches ? prefix.size() : 0);
  return matches;
}

template <typename Number>
bool take_number(std::string_view& text, std::string_view prefix, Number& number, int base = 10) {
  if (!take_prefix(text, prefix)) {
    return false;
  }
  const auto result = std::from_chars(text.data(), text.data() + text.size(), number, base);
  text.remove_prefix(result.ptr - text.data());
  return result.ec == std::errc();
}

// Removes one line in format_writer's format from the front of `text`.
std::optional<VolumeWriter> take_writer(std::string_view& text) {
  VolumeWriter writer;
  if (!take_number(text, "volume=", writer.volume_id) ||
      !take_number(text, " epoch=", writer.epoch)) {
    return std::nullopt;
  }
  if (take_prefix(text, " slot=b")) {
    writer.slot = Slot::b;
  } else if (!take_prefix(text, " slot=a")) {
    return std::nullopt;
  }
  if (!take_number(text, " boot=", writer.boot_id, 16) || !take_prefix(text, "\n")) {
    return std::nullopt;
  }
  return writer;
}

}  // namespace

StatusOr<std::unique_ptr<WriteAudit>> open_write_audit_file(const std::string& path) {
  if (::access(path.c_str(), F_OK) != 0) {
    RETURN_IF_ERROR(write_file_atomically(path, header_line));
  }
  ASSIGN_OR_RETURN(const std::string text, read_complete_lines(path));
  ASSIGN_OR_RETURN(FileDescriptor file, open_file(path, O_WRONLY | O_APPEND));
  if (::ftruncate(file.get(), static_cast<off_t>(text.size())) != 0) {
    return make_errno_error("cannot truncate " + path);
  }
  return std::make_unique<WriteAuditFile>(std::move(file));
}

StatusOr<uint64_t> check_write_audit_file(const std::string& path) {
  ASSIGN_OR_RETURN(const std::string text, read_complete_lines(path));
  std::string_view records = std::string_view(text).substr(header_line.size());
  SingleWriterChecker checker;
  uint64_t record_count = 0;
  for (; !records.empty(); ++record_count) {
    const std::optional<VolumeWriter> writer = take_writer(records);
    const Status status =
        writer ? checker.check_write(*writer) : make_input_error("malformed record");
    if (!status.ok()) {
      return make_error(status.code(), "{}:{}: {}", path, record_count + 2, get_message(status));
    }
  }
  return record_count;
}

}  // namespace dyad::enclosure
