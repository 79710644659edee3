#include "common/firmware/local_platform.h"

#include <algorithm>
#include <csignal>
#include <cstdlib>

#include "common/boot/boot_policy.h"
#include "common/boot/firmware_directory.h"
#include "common/boot/supervisor_link.h"
#include "common/io/event_loop.h"

namespace dyad::upgrade {
namespace {

using supervisor::FirmwareDirectory;

// Besides those in a firmware slot or retained by the caller.
constexpr size_t max_staged_image_count = 2;
constexpr Duration space_measurement_interval = 500ms;

class UnsupervisedPlatform : public LocalPlatform {
 public:
  UnsupervisedPlatform(Reactor& reactor, Callback<void()> on_restart)
      : reactor_(reactor), on_restart_(std::move(on_restart)) {}

  const wire::FirmwareImage& get_running_image() const override { return running_image_; }
  const wire::BootFailure& get_boot_failure() const override {
    return wire::BootFailure::default_instance();
  }
  std::vector<wire::FirmwareImage> get_stored_images() const override { return {}; }

  void store_image(std::string /*contents*/, std::vector<std::string> /*retained_ids*/,
                   Callback<void(StatusOr<wire::FirmwareImage>)> on_done) override {
    post_refusal(std::move(on_done));
  }
  void read_image(const std::string& /*image_id*/,
                  Callback<void(StatusOr<std::string>)> on_done) override {
    post_refusal(std::move(on_done));
  }
  void set_boot_directive(const wire::BootDirective& /*directive*/,
                          Callback<void(Status)> on_done) override {
    post_refusal(std::move(on_done));
  }
  void restart_program() override { on_restart_(); }
  void report_progress(bool /*is_serving*/) override {}

 private:
  void post_refusal(Callback<void(Status)> on_done) {
    reactor_.post([on_done = std::move(on_done)]() mutable {
      on_done(make_error(StatusCode::kFailedPrecondition,
                         "this controller cannot change its firmware: it has no supervisor"));
    });
  }

  Reactor& reactor_;
  Callback<void()> on_restart_;
  wire::FirmwareImage running_image_ = image::get_build_manifest();
};

// The blocking half of SupervisedPlatform. Only the worker thread uses it.
class FirmwareStore {
 public:
  FirmwareStore(FirmwareDirectory directory, const wire::BootState& state)
      : directory_(std::move(directory)), policy_(state) {}

  std::vector<wire::FirmwareImage> list_images() const { return directory_.list_images(); }
  Status check_free_space() const {
    return directory_.has_borrowed_images()
               ? Status()
               : directory_.check_free_space(policy_.get_state().primary().id());
  }

  StatusOr<wire::FirmwareImage> store_image(std::string_view contents,
                                            std::vector<std::string> retained_ids) const {
    ASSIGN_OR_RETURN(wire::FirmwareImage stored, directory_.store_image(contents));
    const wire::BootState& state = policy_.get_state();
    retained_ids.insert(retained_ids.end(),
                        {stored.id(), state.primary().id(), state.fallback().id()});
    size_t staged_count = 1;
    for (const wire::FirmwareImage& image : directory_.list_images()) {
      if (std::ranges::count(retained_ids, image.id()) == 0 &&
          ++staged_count > max_staged_image_count) {
        directory_.remove_image(image.id());
      }
    }
    return stored;
  }

  // Removes a damaged image, so that it is fetched from the partner again.
  StatusOr<std::string> read_image(const std::string& image_id) const {
    auto contents = directory_.read_image(image_id);
    if (contents.status().code() == StatusCode::kDataLoss) {
      directory_.remove_image(image_id);
    }
    return contents;
  }

  Status store_directive(const wire::BootDirective& directive) {
    if (directive.has_next_image()) {
      RETURN_IF_ERROR(read_image(directive.next_image().id()).status());
    }
    policy_.set_directive(directive);
    return directory_.save_state(policy_.get_state());
  }

 private:
  FirmwareDirectory directory_;
  supervisor::BootPolicy policy_;
};

class SupervisedPlatform : public LocalPlatform {
 public:
  SupervisedPlatform(Reactor& reactor, Callback<void()> on_restart,
                     std::optional<supervisor::SupervisorLink> link, wire::BootState state,
                     FirmwareDirectory directory, std::unique_ptr<EventLoopGroup> worker)
      : reactor_(reactor),
        on_restart_(std::move(on_restart)),
        link_(std::move(link)),
        state_at_boot_(std::move(state)),
        trusted_keys_(directory.get_keys()),
        store_(std::move(directory), state_at_boot_),
        stored_images_(store_.list_images()),
        worker_(std::move(worker)) {}

  const wire::FirmwareImage& get_running_image() const override { return state_at_boot_.primary(); }
  const wire::BootFailure& get_boot_failure() const override { return state_at_boot_.failure(); }
  std::vector<wire::FirmwareImage> get_stored_images() const override { return stored_images_; }

  std::vector<uint64_t> get_trusted_key_ids() const override {
    std::vector<uint64_t> key_ids;
    std::ranges::transform(trusted_keys_, std::back_inserter(key_ids), image::get_key_id);
    return key_ids;
  }

  std::string get_supervisor_version() const override {
    const char* version = std::getenv(supervisor_version_variable);
    return version != nullptr ? version : unreported_supervisor_version;
  }

  Status check_free_space() override {
    if (reactor_.get_time() >= next_measurement_time_) {
      next_measurement_time_ = TimePoint::max();
      worker_->get_loop(0).post([this] {
        reactor_.post([this, status = store_.check_free_space()] {
          space_status_ = status;
          next_measurement_time_ = reactor_.get_time() + space_measurement_interval;
        });
      });
    }
    return space_status_;
  }

  void store_image(std::string contents, std::vector<std::string> retained_ids,
                   Callback<void(StatusOr<wire::FirmwareImage>)> on_done) override {
    run_on_worker(
        [this, contents = std::move(contents), retained_ids = std::move(retained_ids)] {
          return store_.store_image(contents, retained_ids);
        },
        std::move(on_done));
  }

  void read_image(const std::string& image_id,
                  Callback<void(StatusOr<std::string>)> on_done) override {
    run_on_worker([this, image_id] { return store_.read_image(image_id); }, std::move(on_done));
  }

  void set_boot_directive(const wire::BootDirective& directive,
                          Callback<void(Status)> on_done) override {
    progress_ = supervisor::Progress::configured;
    is_confirmed_ = is_confirmed_ || directive.confirmed();
    run_on_worker([this, directive] { return store_.store_directive(directive); },
                  std::move(on_done));
  }

  void restart_program() override { on_restart_(); }

  bool is_on_trial() const override { return state_at_boot_.on_trial() && !is_confirmed_; }

  void report_progress(bool is_serving) override {
    const bool is_opening_cache = progress_ == supervisor::Progress::configured && !is_serving;
    if (link_) {
      link_->report_progress(is_opening_cache ? supervisor::Progress::opening_cache : progress_);
    }
  }

 private:
  template <typename Work, typename Result>
  void run_on_worker(Work work, Callback<void(Result)> on_done) {
    worker_->get_loop(0).post(
        [this, work = std::move(work), on_done = std::move(on_done)]() mutable {
          Result result = work();
          reactor_.post([this, result = std::move(result), images = store_.list_images(),
                         on_done = std::move(on_done)]() mutable {
            stored_images_ = std::move(images);
            on_done(std::move(result));
          });
        });
  }

  Reactor& reactor_;
  Callback<void()> on_restart_;
  std::optional<supervisor::SupervisorLink> link_;
  supervisor::Progress progress_ = supervisor::Progress::starting;
  bool is_confirmed_ = false;
  wire::BootState state_at_boot_;
  image::TrustedKeys trusted_keys_;
  FirmwareStore store_;
  std::vector<wire::FirmwareImage> stored_images_;
  Status space_status_;
  TimePoint next_measurement_time_ = TimePoint::min();
  // Last, so that its thread is joined before the other members are destroyed.
  std::unique_ptr<EventLoopGroup> worker_;
};

// The worker blocks all signals, so that it never receives one that is meant for a signalfd.
StatusOr<std::unique_ptr<EventLoopGroup>> start_worker() {
  ASSIGN_OR_RETURN(auto worker, EventLoopGroup::create("firmware", 1, IoBackend::epoll));
  sigset_t all_signals;
  sigset_t caller_signals;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &caller_signals);
  worker->start();
  ::pthread_sigmask(SIG_SETMASK, &caller_signals, nullptr);
  return worker;
}

}  // namespace

StatusOr<std::unique_ptr<LocalPlatform>> LocalPlatform::open(Reactor& control_reactor,
                                                             LocalPlatformOptions options) {
  std::optional<supervisor::SupervisorLink> link;
  if (supervisor::is_supervised()) {
    ASSIGN_OR_RETURN(link, supervisor::SupervisorLink::open(options.program_name.c_str()));
  } else if (!options.package_state) {
    return std::make_unique<UnsupervisedPlatform>(control_reactor, std::move(options.on_restart));
  }
  wire::BootState state = link ? link->get_boot_state() : *options.package_state;
  ASSIGN_OR_RETURN(image::TrustedKeys keys, image::load_trusted_keys(options.trusted_key_paths));
  ASSIGN_OR_RETURN(auto worker, start_worker());
  return std::make_unique<SupervisedPlatform>(
      control_reactor, std::move(options.on_restart), std::move(link), std::move(state),
      FirmwareDirectory(options.firmware_directory, std::move(keys), options.state_directory),
      std::move(worker));
}

}  // namespace dyad::upgrade
