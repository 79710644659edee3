#pragma once

#include <map>
#include <memory>

#include "common/firmware/firmware_platform.h"
#include "common/link/channel.h"
#include "controller/control_plane/control_plane.h"

namespace dyad::upgrade {

// Copies the upgrade's source and target images from the partner if this controller lacks them.
// A failed transfer is repeated with backoff. An image that this controller cannot verify or store
// is fetched a bounded number of times for each attempt and each boot of the partner.
class ImageFetcher {
 public:
  ImageFetcher(Reactor& reactor, FirmwarePlatform& platform, ChannelOptions options,
               Callback<void()> on_stored);
  ~ImageFetcher();

  void fetch_missing_image(const ArrayView& view);
  // Returns the latest failure, while an image is missing.
  const Status& get_error() const { return error_; }

  void check_invariants() const;

 private:
  class Download;

  std::vector<std::string> list_missing_images(const ArrayView& view) const;
  void start_download(const ArrayView& view, const std::string& image_id);
  void store_image(const std::string& image_id, std::string contents);
  void finish_fetch(Status status);

  Reactor& reactor_;
  FirmwarePlatform& platform_;
  ChannelOptions options_;
  Callback<void()> on_stored_;

  bool fetching_ = false;
  std::unique_ptr<Download> download_;
  std::vector<std::string> retained_ids_;
  Status error_;
  Duration retry_delay_{};
  TimePoint retry_time_;
  // The attempt and the partner's boot to which rejection_counts_ refers.
  std::pair<uint64_t, BootId> retry_scope_;
  std::map<std::string, uint32_t> rejection_counts_;
};

}  // namespace dyad::upgrade
