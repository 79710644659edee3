#include "controller/management/upgrade/local_platform.h"

#include <absl/strings/numbers.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>

#include "common/boot/boot_policy.h"
#include "common/boot/firmware_directory.h"
#include "common/boot/watchdog.h"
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
  void restart_controller() override { on_restart_(); }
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
    return directory_.check_free_space(policy_.get_state().primary().id());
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
  SupervisedPlatform(Reactor& reactor, Callback<void()> on_restart, FileDescriptor progress_socket,
                     wire::BootState state, FirmwareDirectory directory,
                     std::unique_ptr<EventLoopGroup> worker)
      : reactor_(reactor),
        on_restart_(std::move(on_restart)),
        progress_socket_(std::move(progress_socket)),
        state_at_boot_(std::move(state)),
        store_(std::move(directory), state_at_boot_),
        stored_images_(store_.list_images()),
        worker_(std::move(worker)) {}

  const wire::FirmwareImage& get_running_image() const override { return state_at_boot_.primary(); }
  const wire::BootFailure& get_boot_failure() const override { return state_at_boot_.failure(); }
  std::vector<wire::FirmwareImage> get_stored_images() const override { return stored_images_; }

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
    run_on_worker([this, directive] { return store_.store_directive(directive); },
                  std::move(on_done));
  }

  void restart_controller() override { on_restart_(); }

  void report_progress(bool is_serving) override {
    const bool is_opening_cache = progress_ == supervisor::Progress::configured && !is_serving;
    const auto progress = is_opening_cache ? supervisor::Progress::opening_cache : progress_;
    // A full socket means that the supervisor is stopped, and has reports to read when it resumes.
    ::send(progress_socket_.get(), &progress, sizeof(progress), MSG_DONTWAIT | MSG_NOSIGNAL);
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
  FileDescriptor progress_socket_;
  supervisor::Progress progress_ = supervisor::Progress::starting;
  wire::BootState state_at_boot_;
  FirmwareStore store_;
  std::vector<wire::FirmwareImage> stored_images_;
  Status space_status_;
  TimePoint next_measurement_time_ = TimePoint::min();
  // Last, so that its thread is joined before the other members are destroyed.
  std::unique_ptr<EventLoopGroup> worker_;
};

StatusOr<wire::BootState> receive_boot_state(int descriptor, int flags = 0) {
  std::string message(supervisor::max_boot_state_bytes, '\0');
  const ssize_t byte_count =
      ::recv(descriptor, message.data(), message.size(), MSG_DONTWAIT | flags);
  if (byte_count < 0) {
    return make_errno_error("cannot receive the boot state from the supervisor");
  }
  message.resize(byte_count);
  wire::BootState state;
  if (!state.ParseFromString(message) || state.primary().id().empty()) {
    return make_input_error("the supervisor sent an invalid boot state");
  }
  return state;
}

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
  const char* variable = std::getenv(supervisor::progress_descriptor_variable);
  if (variable == nullptr) {
    return std::make_unique<UnsupervisedPlatform>(control_reactor, std::move(options.on_restart));
  }
  int descriptor = -1;
  if (!absl::SimpleAtoi(variable, &descriptor)) {
    return make_input_error("{}={} is not a file descriptor",
                            supervisor::progress_descriptor_variable, variable);
  }
  ASSIGN_OR_RETURN(wire::BootState state, receive_boot_state(descriptor));
  ASSIGN_OR_RETURN(image::TrustedKeys keys, image::load_trusted_keys(options.trusted_key_paths));
  // The kernel named the process after the memory file that the supervisor executed.
  ::prctl(PR_SET_NAME, "dyad-controller");
  ASSIGN_OR_RETURN(auto worker, start_worker());
  return std::make_unique<SupervisedPlatform>(
      control_reactor, std::move(options.on_restart), FileDescriptor(descriptor), std::move(state),
      FirmwareDirectory(options.firmware_directory, std::move(keys)), std::move(worker));
}

std::optional<wire::BootState> peek_boot_state() {
  const char* variable = std::getenv(supervisor::progress_descriptor_variable);
  int descriptor = -1;
  if (variable == nullptr || !absl::SimpleAtoi(variable, &descriptor)) {
    return std::nullopt;
  }
  StatusOr<wire::BootState> state = receive_boot_state(descriptor, MSG_PEEK);
  return state.ok() ? std::optional(*std::move(state)) : std::nullopt;
}

}  // namespace dyad::upgrade
