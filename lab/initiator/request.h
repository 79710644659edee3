#pragma once

#include <optional>
#include <utility>

#include "common/nvme_wire/nvme.h"
#include "lab/history/history.h"

namespace dyad::host {

using history::OperationType;

// The caller owns a request and its buffer, and keeps them until on_complete runs or the initiator
// is closed. A request larger than the target's limit is sent as consecutive commands.
struct Request {
  OperationType type = OperationType::read;
  uint32_t nsid = 0;
  uint64_t volume_key = 0;    // If not 0, the request fails once `nsid` names another volume.
  uint64_t offset_bytes = 0;  // This and length_bytes are multiples of the block size.
  uint32_t length_bytes = 0;  // 0 for a flush.
  std::byte* data = nullptr;  // For a read or a write.
  uint32_t queue_index = 0;   // Taken modulo the path's count of I/O queues.
  // Overrides the path policy for the first attempt, if that path is usable.
  std::optional<size_t> first_path_index;

  // Never runs inside submit. It may submit requests, but not close or destroy the initiator.
  void (*on_complete)(Request& request) = nullptr;
  nvme::CommandStatus status = nvme::CommandStatus::success;  // Any other is a host error.
  uint32_t attempt_count = 0;                                 // How often it has been sent so far.

  // Private to the initiator.
  struct Progress {
    Request* next = nullptr;
    uint64_t sequence = 0;
    uint32_t completed_bytes = 0;
    uint32_t command_bytes = 0;
    uint32_t error_count = 0;
    nvme::CommandStatus last_error{};  // The last one in error_count.
    bool starts_attempt = true;
    uint32_t block_bytes = 0;
    nvme::DatasetRange range;
  } progress;
};

// A FIFO queue without allocation. A request is in at most one queue at a time.
class RequestQueue {
 public:
  bool is_empty() const { return head_ == nullptr; }

  void push(Request& request) {
    request.progress.next = nullptr;
    (is_empty() ? head_ : tail_->progress.next) = &request;
    tail_ = &request;
  }

  // Keeps the queue in submission order, so that no retry overtakes an older request.
  void insert_in_order(Request& request) {
    if (is_empty() || tail_->progress.sequence < request.progress.sequence) {
      push(request);
      return;
    }
    Request** link = &head_;
    while ((*link)->progress.sequence < request.progress.sequence) {
      link = &(*link)->progress.next;
    }
    request.progress.next = std::exchange(*link, &request);
  }

  // Returns nullptr if the queue is empty.
  Request* pop() { return is_empty() ? nullptr : std::exchange(head_, head_->progress.next); }

 private:
  Request* head_ = nullptr;
  Request* tail_ = nullptr;
};

}  // namespace dyad::host
