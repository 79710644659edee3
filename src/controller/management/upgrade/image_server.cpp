#include "controller/management/upgrade/image_server.h"

#include "common/base/log.h"
#include "controller/management/upgrade/image_protocol.h"

namespace dyad::upgrade {

class ImageServer::Session : public ChannelHandler, public std::enable_shared_from_this<Session> {
 public:
  Session(ImageServer& server, DetachedChannel channel)
      : server_(server), channel_(Channel::adopt(server.reactor_, std::move(channel), *this)) {}

  Status on_message(uint16_t type, Bytes body) override {
    if (type == open_request && !std::exchange(opened_, true)) {
      read_image(std::string(view_text(body)));
      return {};
    }
    if (type != chunk_request || unsent_.empty() ||
        channel_->get_unsent_bytes() > 2 * image_window_chunks * image_chunk_bytes) {
      return make_input_error("unexpected image message: type={}", type);
    }
    const std::string_view chunk = unsent_.substr(0, image_chunk_bytes);
    channel_->send_message(chunk_reply, view_bytes(chunk));
    unsent_.remove_prefix(chunk.size());
    return {};
  }

  void on_close(const Status& /*cause*/) override { server_.session_.reset(); }

 private:
  void read_image(const std::string& image_id) {
    server_.platform_.read_image(image_id,
                                 [weak_session = weak_from_this()](StatusOr<std::string> contents) {
                                   if (const auto session = weak_session.lock()) {
                                     session->send_open_reply(std::move(contents));
                                   }
                                 });
  }

  void send_open_reply(StatusOr<std::string> contents) {
    if (contents.ok()) {
      contents_ = *std::move(contents);
      unsent_ = contents_;
    } else {
      log_warning("upgrade: cannot serve an image: {}", get_message(contents.status()));
    }
    channel_->send_message(open_reply, view_struct(uint64_t{contents_.size()}));
  }

  ImageServer& server_;
  bool opened_ = false;
  std::string contents_;
  std::string_view unsent_;
  std::unique_ptr<Channel> channel_;
};

ImageServer::ImageServer(Reactor& reactor, FirmwarePlatform& platform, ChannelOptions options)
    : reactor_(reactor), platform_(platform), options_(std::move(options)) {}

ImageServer::~ImageServer() = default;

Status ImageServer::start_listening(const std::string& address) {
  if (acceptor_) {
    return {};
  }
  const auto start_session = [this](DetachedChannel channel) {
    session_ = std::make_shared<Session>(*this, std::move(channel));
  };
  ASSIGN_OR_RETURN(const Endpoint endpoint, parse_endpoint(address));
  ASSIGN_OR_RETURN(acceptor_, ChannelAcceptor::listen(reactor_, endpoint, options_, start_session));
  return {};
}

}  // namespace dyad::upgrade
