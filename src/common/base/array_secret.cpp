#include "common/base/array_secret.h"

#include <algorithm>
#include <mutex>

#include "common/base/check.h"

namespace dyad {

struct ArraySecret::State {
  std::mutex mutex;
  std::vector<std::string> values;
};

ArraySecret::ArraySecret(std::string value) : state_(std::make_shared<State>()) {
  state_->values.push_back(std::move(value));
}

std::vector<std::string> ArraySecret::get_values() const {
  const std::lock_guard lock(state_->mutex);
  return state_->values;
}

bool ArraySecret::replace_values(std::vector<std::string> values) {
  CHECK(!values.empty());
  const std::lock_guard lock(state_->mutex);
  if (std::ranges::is_permutation(values, state_->values)) {
    return false;
  }
  state_->values = std::move(values);
  return true;
}

void ArraySecret::demote_value(const std::string& refused_value) {
  const std::lock_guard lock(state_->mutex);
  if (state_->values.front() == refused_value) {
    std::ranges::rotate(state_->values, state_->values.begin() + 1);
  }
}

}  // namespace dyad
