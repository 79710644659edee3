#include "controller/management/upgrade/image_fetcher.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/log.h"
#include "common/image/image.h"
#include "controller/management/upgrade/assignment.h"
#include "controller/management/upgrade/image_protocol.h"

namespace dyad::upgrade {
namespace {

constexpr uint32_t max_rejection_count = 3;
constexpr Duration reply_timeout = 5s;
constexpr Duration min_retry_delay = 50ms;
constexpr Duration max_retry_delay = 2s;

}  // namespace

class ImageFetcher::Download : public ChannelHandler {
 public:
  // `on_done` runs once, and may destroy the download.
  Download(Reactor& reactor, const Endpoint& endpoint, const ChannelOptions& options,
           std::string image_id, Callback<void(StatusOr<std::string>)> on_done)
      : image_id_(std::move(image_id)),
        on_done_(std::move(on_done)),
        timer_(reactor.create_timer([this] {
          finish(make_error(StatusCode::kDeadlineExceeded, "the partner does not reply"));
        })),
        channel_(Channel::connect(reactor, endpoint, options, *this)) {
    timer_->start(reply_timeout);
  }

  void on_open() override { channel_->send_message(open_request, view_bytes(image_id_)); }
  void on_close(const Status& cause) override { finish(cause); }

  Status on_message(uint16_t type, Bytes body) override {
    const uint64_t expected_chunk_bytes =
        std::min<uint64_t>(image_chunk_bytes, image_bytes_ - contents_.size());
    if (type == open_reply && image_bytes_ == 0) {
      image_bytes_ = take_struct<uint64_t>(body).value_or(0);
      if (image_bytes_ == 0 || image_bytes_ > image::max_image_bytes) {
        return make_input_error("the partner has no usable copy: image_bytes={}", image_bytes_);
      }
      contents_.reserve(image_bytes_);
    } else if (type == chunk_reply && !body.empty() && body.size() == expected_chunk_bytes) {
      contents_ += view_text(body);
    } else {
      return make_input_error("unexpected image message: type={} body_bytes={}", type, body.size());
    }
    if (contents_.size() == image_bytes_) {
      finish(std::move(contents_));
    } else {
      request_chunks();
    }
    return {};
  }

 private:
  void request_chunks() {
    const uint64_t window_end = contents_.size() + image_window_chunks * image_chunk_bytes;
    while (requested_bytes_ < std::min(image_bytes_, window_end)) {
      channel_->send_message(chunk_request, {});
      requested_bytes_ += image_chunk_bytes;
    }
    timer_->start(reply_timeout);
  }

  void finish(StatusOr<std::string> result) { std::exchange(on_done_, nullptr)(std::move(result)); }

  std::string image_id_;
  Callback<void(StatusOr<std::string>)> on_done_;
  uint64_t image_bytes_ = 0;
  uint64_t requested_bytes_ = 0;
  std::string contents_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Channel> channel_;
};

ImageFetcher::ImageFetcher(Reactor& reactor, FirmwarePlatform& platform, ChannelOptions options,
                           Callback<void()> on_stored)
    : reactor_(reactor),
      platform_(platform),
      options_(std::move(options)),
      on_stored_(std::move(on_stored)),
      retry_time_(reactor.get_time()) {}

ImageFetcher::~ImageFetcher() = default;

void ImageFetcher::fetch_missing_image(const ArrayView& view) {
  DEBUG_ONLY(check_invariants());
  const State& state = view.config->upgrade();
  const ControllerView& partner = get_controller(view, get_partner(view.local_slot));
  retained_ids_ = {state.source().id(), state.target().id()};
  const std::pair retry_scope(state.attempt(), partner.report.boot_id());
  if (std::exchange(retry_scope_, retry_scope) != retry_scope) {
    rejection_counts_.clear();
  }
  if (fetching_ || !partner.online || reactor_.get_time() < retry_time_) {
    return;
  }
  const std::vector<std::string> missing_ids = list_missing_images(view);
  if (missing_ids.empty()) {
    error_ = {};
  }
  for (const std::string& image_id : missing_ids) {
    if (rejection_counts_[image_id] < max_rejection_count) {
      start_download(view, image_id);
      return;
    }
  }
}

std::vector<std::string> ImageFetcher::list_missing_images(const ArrayView& view) const {
  const State& state = view.config->upgrade();
  const std::vector<wire::FirmwareImage> stored = platform_.get_stored_images();
  std::vector<std::string> image_ids;
  for (const wire::FirmwareImage* image :
       {&get_required_image(view, state, view.local_slot), &state.target(), &state.source()}) {
    if (stores_image(view, get_partner(view.local_slot), *image) &&
        std::ranges::count(stored, image->id(), &wire::FirmwareImage::id) == 0) {
      image_ids.push_back(image->id());
    }
  }
  return image_ids;
}

void ImageFetcher::start_download(const ArrayView& view, const std::string& image_id) {
  const auto endpoint = parse_endpoint(
      get_slot_config(view, get_partner(view.local_slot)).image_port().advertised_address());
  if (!endpoint.ok()) {
    finish_fetch(endpoint.status());
    return;
  }
  auto on_done = [this, image_id](StatusOr<std::string> contents) {
    download_.reset();
    if (contents.ok()) {
      store_image(image_id, *std::move(contents));
    } else {
      finish_fetch(contents.status());
    }
  };
  fetching_ = true;
  download_ =
      std::make_unique<Download>(reactor_, *endpoint, options_, image_id, std::move(on_done));
}

void ImageFetcher::store_image(const std::string& image_id, std::string contents) {
  auto on_done = [this, image_id](const StatusOr<wire::FirmwareImage>& image) {
    if (!image.ok() || image->id() != image_id) {
      ++rejection_counts_[image_id];
      finish_fetch(image.ok() ? make_input_error("the partner sent another image")
                              : image.status());
      return;
    }
    log_info("upgrade: fetched firmware {} from the partner", image->version());
    finish_fetch({});
    on_stored_();
  };
  platform_.store_image(std::move(contents), retained_ids_, std::move(on_done));
}

void ImageFetcher::finish_fetch(Status status) {
  if (!status.ok() && status != error_) {
    log_warning("upgrade: cannot fetch an image from the partner: {}", get_message(status));
  }
  retry_delay_ =
      status.ok() ? Duration{} : std::clamp(2 * retry_delay_, min_retry_delay, max_retry_delay);
  retry_time_ = reactor_.get_time() + retry_delay_;
  error_ = std::move(status);
  fetching_ = false;
}

void ImageFetcher::check_invariants() const {
  DCHECK(fetching_ || download_ == nullptr);
  DCHECK_LE(retry_delay_, max_retry_delay);
}

}  // namespace dyad::upgrade
