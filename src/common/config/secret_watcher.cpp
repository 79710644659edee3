#include "common/config/secret_watcher.h"

#include <condition_variable>

#include "common/base/log.h"
#include "common/config/node_config.h"

namespace dyad {
namespace {

constexpr Duration reload_interval = 1s;

// Returns whether `secret` changed. The staged file is read first, so that its value is not missed
// if it is renamed to `secret_path` between the two reads.
StatusOr<bool> reload_secret(const std::string& secret_path, ArraySecret& secret) {
  const StatusOr<std::string> staged_value = read_secret_file(get_staged_secret_path(secret_path));
  std::vector<std::string> values;
  ASSIGN_OR_RETURN(values.emplace_back(), read_secret_file(secret_path));
  if (!absl::IsNotFound(staged_value.status())) {
    RETURN_IF_ERROR(staged_value.status());
    values.push_back(*staged_value);
  }
  return secret.replace_values(std::move(values));
}

// Returns false if a stop is requested before `duration` has passed.
bool sleep_unless_stopped(const std::stop_token& stop_token, Duration duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  return !std::condition_variable_any().wait_for(lock, stop_token, duration,
                                                 [&] { return stop_token.stop_requested(); });
}

void reload_until_stopped(const std::stop_token& stop_token, const std::string& secret_path,
                          ArraySecret secret) {
  ::pthread_setname_np(::pthread_self(), "secret");
  for (Status last_status; sleep_unless_stopped(stop_token, reload_interval);) {
    const StatusOr<bool> has_changed = reload_secret(secret_path, secret);
    if (has_changed.value_or(false)) {
      log_info("reloaded the array secret: value_count={}", secret.get_values().size());
    } else if (!has_changed.ok() && has_changed.status() != last_status) {
      log_error("keeping the loaded array secret: {}", get_message(has_changed.status()));
    }
    last_status = has_changed.status();
  }
}

}  // namespace

StatusOr<ArraySecret> load_array_secret(const std::string& secret_path) {
  ArraySecret secret;
  // A rotation commits only what every node has proved, so none requires an invalid staged file.
  if (const Status status = reload_secret(secret_path, secret).status(); !status.ok()) {
    ASSIGN_OR_RETURN(const std::string value, read_secret_file(secret_path));
    log_error("ignoring the staged array secret: {}", get_message(status));
    secret.replace_values({value});
  }
  return secret;
}

std::jthread watch_array_secret(const std::string& secret_path, ArraySecret secret) {
  return std::jthread(reload_until_stopped, secret_path, std::move(secret));
}

}  // namespace dyad
