#include "enclosure/upgrade/firmware_server.h"

#include "common/firmware/service_protocol.h"
#include "common/image/image.h"
#include "common/link/protobuf_message.h"

namespace dyad::enclosure {

class FirmwareServer::Session : public ChannelHandler,
                                public std::enable_shared_from_this<Session> {
 public:
  Session(FirmwareServer& server, DetachedChannel channel)
      : server_(server),
        slot_(channel.peer.slot),
        channel_(Channel::adopt(server.reactor_, std::move(channel), *this)) {}

  Status on_message(uint16_t type, Bytes body) override {
    if (type == upgrade::directive_message) {
      ASSIGN_OR_RETURN(const auto directive, parse_protobuf<wire::BootDirective>(body));
      server_.agent_.apply_directive(directive);
    } else if (type == upgrade::upload_chunk && !is_storing_ && !body.empty() &&
               contents_.size() + body.size() <= image::max_image_bytes) {
      contents_ += view_text(body);
      channel_->send_message(upgrade::upload_reply, {});
    } else if (type == upgrade::upload_end && !is_storing_) {
      store_image();
    } else {
      return make_input_error("unexpected firmware message: type={} body_bytes={}", type,
                              body.size());
    }
    return {};
  }

  void on_close(const Status& /*cause*/) override { server_.sessions_[to_index(slot_)].reset(); }

 private:
  void store_image() {
    is_storing_ = true;
    server_.agent_.store_image(std::exchange(contents_, {}), [weak_session = weak_from_this()]() {
      if (const auto session = weak_session.lock()) {
        session->is_storing_ = false;
        session->channel_->send_message(upgrade::upload_reply, {});
      }
    });
  }

  FirmwareServer& server_;
  Slot slot_;
  bool is_storing_ = false;
  std::string contents_;
  std::unique_ptr<Channel> channel_;
};

FirmwareServer::FirmwareServer(Reactor& reactor, upgrade::FirmwarePlatform& platform)
    : reactor_(reactor), agent_(platform) {}

FirmwareServer::~FirmwareServer() = default;

void FirmwareServer::add_connection(DetachedChannel channel) {
  const size_t index = to_index(channel.peer.slot);
  sessions_[index] = std::make_shared<Session>(*this, std::move(channel));
}

}  // namespace dyad::enclosure
