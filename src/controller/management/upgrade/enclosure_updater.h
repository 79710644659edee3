#pragma once

#include <memory>

#include "common/firmware/firmware_platform.h"
#include "common/link/channel.h"
#include "controller/management/upgrade/services.h"

namespace dyad::upgrade {

// Sends the enclosure the image and the directive that its report lacks. Both controllers do so,
// and neither relies on a reply: the next report shows what remains.
class EnclosureUpdater : private ChannelHandler {
 public:
  EnclosureUpdater(Reactor& reactor, FirmwarePlatform& platform, Endpoint endpoint,
                   const ChannelOptions& options);

  // Returns whether work remains, and so whether it should be called again soon.
  bool apply_view(const ArrayView& view);

 private:
  enum class Phase : uint8_t { closed, connecting, idle, reading, uploading, storing };

  void on_open() override;
  Status on_message(uint16_t type, Bytes body) override;
  void on_close(const Status& cause) override;

  void read_image(const std::string& image_id);
  void send_chunks();
  void close_channel();

  Reactor& reactor_;
  FirmwarePlatform& platform_;
  Endpoint endpoint_;
  ChannelOptions options_;
  std::unique_ptr<Timer> reply_timer_;
  std::unique_ptr<Channel> channel_;
  Phase phase_ = Phase::closed;
  uint64_t connection_count_ = 0;
  TimePoint retry_time_;

  std::string contents_;
  std::string_view unsent_;
  uint32_t unanswered_count_ = 0;
  // The uploads that have ended in `attempt_` since the enclosure last needed none.
  uint64_t attempt_ = 0;
  uint32_t upload_count_ = 0;
};

}  // namespace dyad::upgrade
