#pragma once

#include <memory>

#include "common/base/bytes.h"
#include "common/base/callback.h"
#include "common/base/status.h"

namespace dyad {

// An established TCP connection that belongs to no reactor. It may move between threads.
class Socket {
 public:
  virtual ~Socket() = default;
};

// Receives a stream's events. The reactor calls it from its loop, never from inside a Stream
// method. Any of these functions may destroy the stream.
class StreamHandler {
 public:
  virtual ~StreamHandler() = default;

  // Offers all unconsumed input, contiguously, and returns the byte count consumed. The rest is
  // offered again when more arrives. The buffer grows as needed, so the handler must refuse a
  // message that is too long as soon as it sees its header.
  virtual size_t on_receive(Bytes input) = 0;

  // Reports, once, a failed connect, a reset or the end of input.
  virtual void on_close(const Status& cause) = 0;

  // Reports that get_unsent_bytes() has returned to 0.
  virtual void on_drain() {}
};

// A buffered TCP connection on one reactor. All output of one loop iteration is sent together when
// the iteration ends. Destroying a stream closes the connection and drops unsent and unread bytes.
class Stream {
 public:
  virtual ~Stream() = default;

  // Appends `byte_count` bytes to the output. Fill them before the next call on this stream.
  // The caller bounds the output, with get_unsent_bytes() or a window of its own.
  virtual MutableBytes append_output(size_t byte_count) = 0;
  // As write, but it may retain `owner`, which keeps `data` valid and unchanged, instead of
  // copying. It releases `owner` on its reactor, at the latest when it is detached or destroyed.
  virtual void write_shared(Bytes data, const std::shared_ptr<const void>& /*owner*/) {
    write(data);
  }
  virtual size_t get_unsent_bytes() const = 0;

  // While input is paused, on_receive is not called and TCP flow control holds the sender back.
  // After it resumes, unconsumed input is offered again without waiting for more.
  virtual void set_input_paused(bool paused) = 0;

  // Stops all handler calls and later passes the connection, with its unconsumed input and unsent
  // output, to `on_detached`, which may destroy the stream. Inside on_receive, the return value
  // still counts as consumed. Destroying the stream earlier cancels the call.
  virtual void detach(Callback<void(std::unique_ptr<Socket>)> on_detached) = 0;

  void write(Bytes data) {
    if (!data.empty()) {
      std::memcpy(append_output(data.size()).data(), data.data(), data.size());
    }
  }
};

}  // namespace dyad
