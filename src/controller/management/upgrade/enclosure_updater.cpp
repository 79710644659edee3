#include "controller/management/upgrade/enclosure_updater.h"

#include "common/base/log.h"
#include "common/firmware/service_protocol.h"
#include "common/link/protobuf_message.h"
#include "controller/management/upgrade/assignment.h"

namespace dyad::upgrade {
namespace {

constexpr uint32_t max_upload_count = 3;
// The last reply waits for the enclosure's disk.
constexpr Duration upload_reply_timeout = 10s;
// Long enough for a report to show the effect of a request.
constexpr Duration request_interval = 100ms;

}  // namespace

EnclosureUpdater::EnclosureUpdater(Reactor& reactor, FirmwarePlatform& platform, Endpoint endpoint,
                                   const ChannelOptions& options)
    : reactor_(reactor),
      platform_(platform),
      endpoint_(std::move(endpoint)),
      options_(options),
      reply_timer_(reactor.create_timer([this] { close_channel(); })),
      retry_time_(reactor.get_time()) {}

bool EnclosureUpdater::apply_view(const ArrayView& view) {
  const State& state = view.config->upgrade();
  const Service enclosure = get_enclosure(view);
  const bool lacks_image = needs_upload(state, enclosure);
  if (std::exchange(attempt_, state.attempt()) != state.attempt() || !lacks_image) {
    upload_count_ = 0;
  }
  const wire::FirmwareImage& image = get_required_image(state, enclosure);
  const bool is_upload_due =
      lacks_image && upload_count_ < max_upload_count && stores_image(view, view.local_slot, image);
  const std::optional<wire::BootDirective> directive = find_service_directive(view, enclosure);
  if (!view.enclosure_reachable || (!is_upload_due && !directive)) {
    close_channel();
    return false;
  }
  if (reactor_.get_time() < retry_time_) {
    return true;
  }
  if (phase_ == Phase::closed) {
    phase_ = Phase::connecting;
    channel_ = Channel::connect(reactor_, endpoint_, options_, *this);
  } else if (phase_ != Phase::connecting) {
    retry_time_ = reactor_.get_time() + request_interval;
    if (directive) {
      send_protobuf(*channel_, directive_message, *directive);
    }
    if (phase_ == Phase::idle && is_upload_due) {
      read_image(image.id());
    }
  }
  return true;
}

void EnclosureUpdater::on_open() {
  phase_ = Phase::idle;
  // A directive has no reply, so this bounds the use of a connection whose peer has lost power.
  reply_timer_->start(upload_reply_timeout);
}

Status EnclosureUpdater::on_message(uint16_t type, Bytes /*body*/) {
  if (type != upload_reply || unanswered_count_ == 0) {
    return make_input_error("unexpected firmware message: type={}", type);
  }
  --unanswered_count_;
  if (phase_ == Phase::uploading) {
    send_chunks();
  } else if (unanswered_count_ == 0) {
    ++upload_count_;
    phase_ = Phase::idle;
    retry_time_ = reactor_.get_time() + request_interval;
  }
  return {};
}

void EnclosureUpdater::on_close(const Status& /*cause*/) {
  close_channel();
  retry_time_ = reactor_.get_time() + request_interval;
}

void EnclosureUpdater::read_image(const std::string& image_id) {
  phase_ = Phase::reading;
  platform_.read_image(image_id, [this, count = connection_count_](StatusOr<std::string> contents) {
    if (count != connection_count_) {
      return;
    }
    if (!contents.ok()) {
      log_warning("upgrade: cannot send an image to the enclosure: {}",
                  get_message(contents.status()));
      ++upload_count_;
      phase_ = Phase::idle;
      return;
    }
    contents_ = *std::move(contents);
    unsent_ = contents_;
    phase_ = Phase::uploading;
    send_chunks();
  });
}

void EnclosureUpdater::send_chunks() {
  reply_timer_->start(upload_reply_timeout);
  for (; phase_ == Phase::uploading && unanswered_count_ < image_window_chunks;
       ++unanswered_count_) {
    const std::string_view chunk = unsent_.substr(0, image_chunk_bytes);
    unsent_.remove_prefix(chunk.size());
    channel_->send_message(chunk.empty() ? upload_end : upload_chunk, view_bytes(chunk));
    phase_ = chunk.empty() ? Phase::storing : Phase::uploading;
  }
}

void EnclosureUpdater::close_channel() {
  ++connection_count_;
  phase_ = Phase::closed;
  reply_timer_->cancel();
  channel_.reset();
  unanswered_count_ = 0;
  unsent_ = {};
  std::string().swap(contents_);
}

}  // namespace dyad::upgrade
