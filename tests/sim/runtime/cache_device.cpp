#include "sim/runtime/cache_device.h"

namespace dyad::sim {
namespace {

// A kill cannot interrupt an instruction, and one instruction stores this many aligned bytes.
constexpr size_t atomic_store_bytes = 16;

}  // namespace

class CacheDevice::Medium final : public CacheMedium {
 public:
  Medium(CacheDevice& device, Process& process)
      : device_(device), simulation_(device.simulation_), process_(process) {}

  StatusOr<MutableBytes> open() override {
    if (!device_.has_file()) {
      return Status(StatusCode::kNotFound, "there is no cache file");
    }
    mapping_ = device_.file_;
    return std::as_writable_bytes(std::span(*mapping_));
  }

  void create(uint64_t size_bytes, std::string prefix,
              Callback<void(StatusOr<MutableBytes>)> on_created) override {
    CacheImage image(divide_round_up(size_bytes, page_bytes));
    std::memcpy(image.data(), prefix.data(), prefix.size());
    if (process_.is_alive()) {
      device_.restore_file(image);
    }
    creation_timer_ = process_.get_reactor(0).create_timer(
        [this, callback = std::move(on_created)]() mutable { callback(open()); });
    creation_timer_->start(simulation_.get_random().draw_duration(100us, 50ms));
  }

  void start_use(MappingCallback on_mapped) override {
    process_.get_reactor(0).post(
        [this, callback = std::move(on_mapped)]() mutable { callback(open()); });
  }

  void remove_quarantined_files() override {}

  void order_stores() override {
    Countdown& countdown = device_.store_countdown_;
    if (!process_.is_alive() || countdown.get_remaining_count() == 0) {
      return;
    }
    if (countdown.get_remaining_count() == 2) {
      previous_image_ = *mapping_;
      previous_image_event_ = simulation_.get_event_count();
    }
    if (countdown.get_remaining_count() > 1) {
      countdown.count_occurrence();
      return;
    }
    // The rest of a killed process's callback stores into memory that is no longer the file.
    device_.file_ = std::make_shared<CacheImage>(*mapping_);
    // Stores of an earlier iteration may have been acknowledged, so they cannot be reverted.
    if (previous_image_event_ == simulation_.get_event_count()) {
      revert_random_stores(*device_.file_);
    }
    countdown.count_occurrence();
    if (process_.is_alive()) {
      device_.file_ = mapping_;
    }
  }

  uint64_t get_retention_id() const override { return device_.retention_id_; }
  bool can_use_battery() const override { return device_.can_use_battery_; }

  Status sync() override {
    if (process_.is_alive() && mapping_) {
      device_.synced_image_ = *mapping_;
    }
    return {};
  }

 private:
  void revert_random_stores(CacheImage& image) {
    Random& random = simulation_.get_random();
    const uint32_t revert_percent = random.choose_value({0U, 10U, 50U});
    for (size_t page_index = 0; page_index < image.size(); ++page_index) {
      auto& words = image[page_index].words;
      const auto& previous_words = previous_image_[page_index].words;
      for (size_t index = 0; index < words.size(); index += atomic_store_bytes / sizeof(uint64_t)) {
        if (std::memcmp(&words[index], &previous_words[index], atomic_store_bytes) != 0 &&
            random.draw_percent(revert_percent)) {
          std::memcpy(&words[index], &previous_words[index], atomic_store_bytes);
        }
      }
    }
  }

  CacheDevice& device_;
  Simulation& simulation_;
  Process& process_;
  std::shared_ptr<CacheImage> mapping_;
  std::unique_ptr<Timer> creation_timer_;
  CacheImage previous_image_;
  std::optional<uint64_t> previous_image_event_;
};

std::unique_ptr<CacheMedium> CacheDevice::create_medium(Process& process) {
  return std::make_unique<Medium>(*this, process);
}

CachePage* CacheDevice::find_page(Bytes prefix) {
  for (size_t index = 0; has_file() && index < file_->size(); ++index) {
    if (std::memcmp((*file_)[index].words.data(), prefix.data(), prefix.size()) == 0) {
      return &(*file_)[index];
    }
  }
  return nullptr;
}

void CacheDevice::restore_file(const CacheImage& image) {
  file_ = std::make_shared<CacheImage>(image);
  if (!is_battery_backed()) {
    synced_image_ = image;
  }
}

void CacheDevice::overwrite_file(const CacheImage& image, size_t first_page_index) {
  std::ranges::copy(std::span(image).subspan(first_page_index), &file_->at(first_page_index));
}

void CacheDevice::corrupt_file(uint32_t word_count) {
  Random& random = simulation_.get_random();
  for (int attempt = 0; has_file() && word_count > 0 && attempt < 10'000; ++attempt) {
    // Metadata is a small part of the file, at its start, so half of the attempts aim there.
    const size_t page_count =
        random.draw_percent(50) ? file_->size() : std::min<size_t>(file_->size(), 7);
    const size_t page_index = random.draw_index(page_count);
    auto& words = (*file_)[page_index].words;
    const size_t word_index = random.draw_index(random.draw_percent(50) ? words.size() : 8);
    uint64_t& word = words[word_index];
    if (word != 0) {
      word ^= uint64_t{1} << random.draw_index(64);
      --word_count;
    }
  }
}

void CacheDevice::lose_power() {
  if (is_battery_backed()) {
    return;
  }
  ++retention_id_;
  for (size_t index = 0; has_file() && index < file_->size(); ++index) {
    if (simulation_.get_random().draw_percent(30)) {
      (*file_)[index] = synced_image_[index];
    }
  }
}

}  // namespace dyad::sim
