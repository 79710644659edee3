#include "lab/history/history_writer.h"

#include <unistd.h>

#include <condition_variable>
#include <fstream>
#include <mutex>
#include <thread>

#include "common/base/file.h"
#include "lab/history/history_format.h"

namespace dyad::history {
namespace {

constexpr size_t target_block_bytes = 64 * kib;
constexpr size_t max_unwritten_bytes = 256 * mib;

class HistoryWriter final : public HistorySink {
 public:
  HistoryWriter(std::string path, FileDescriptor lock, std::ofstream file,
                const HistoryHeader& header)
      : path_(std::move(path)),
        file_lock_(std::move(lock)),
        file_(std::move(file)),
        body_(encode_header(header)) {
    end_block();
    file_ << history_magic << std::exchange(unwritten_, {}) << std::flush;
    thread_ = std::jthread([this](const std::stop_token& stop) { write_blocks(stop); });
  }

  void record_operation(const Operation& operation) override {
    encode_operation(operation, std::exchange(previous_time_, operation.completion_time), body_);
    if (body_.size() >= target_block_bytes) {
      end_block();
    }
  }

  Status advance_watermark(TimePoint watermark) override {
    watermark_ = watermark;
    end_block();
    if (watermark == final_watermark) {
      thread_ = {};
    }
    const std::scoped_lock lock(mutex_);
    return error_;
  }

 private:
  void end_block() {
    const BlockHeader header = make_block_header(body_, watermark_, block_count_++);
    const std::scoped_lock lock(mutex_);
    if (unwritten_.size() > max_unwritten_bytes) {
      error_ = make_error(StatusCode::kResourceExhausted, "{} is too slow for the history", path_);
    } else if (error_.ok()) {
      unwritten_.append(view_text(view_struct(header))).append(body_);
    }
    body_.clear();
    previous_time_ = {};
    has_output_.notify_one();
  }

  void write_blocks(const std::stop_token& stop) {
    std::string blocks;
    std::unique_lock lock(mutex_);
    while (has_output_.wait(lock, stop, [this] { return !unwritten_.empty(); })) {
      blocks.clear();
      blocks.swap(unwritten_);
      lock.unlock();
      const Status status =
          file_ << blocks << std::flush ? Status() : make_errno_error("cannot write " + path_);
      lock.lock();
      error_.Update(status);
    }
  }

  const std::string path_;
  const FileDescriptor file_lock_;
  std::ofstream file_;
  std::string body_;
  TimePoint previous_time_;
  TimePoint watermark_;
  uint32_t block_count_ = 0;

  std::mutex mutex_;
  std::condition_variable_any has_output_;
  std::string unwritten_;
  Status error_;
  std::jthread thread_;
};

}  // namespace

StatusOr<std::unique_ptr<HistorySink>> create_history_file(const std::string& path,
                                                           const HistoryHeader& header) {
  ASSIGN_OR_RETURN(FileDescriptor lock, lock_file(path));
  if (::lseek(lock.get(), 0, SEEK_SET) != 0) {
    return make_input_error("{} is not a regular file", path);
  }
  std::string prefix(history_magic_prefix.size(), '\0');
  if (std::ifstream(path).read(prefix.data(), std::ssize(prefix)).gcount() > 0 &&
      prefix != history_magic_prefix) {
    return make_input_error("{} exists and is not a history", path);
  }
  std::ofstream file(path, std::ios::binary);
  if (!file) {
    return make_errno_error("cannot create " + path);
  }
  return std::make_unique<HistoryWriter>(path, std::move(lock), std::move(file), header);
}

}  // namespace dyad::history
