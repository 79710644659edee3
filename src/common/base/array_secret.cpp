#include "common/base/array_secret.h"

#include <algorithm>
#include <mutex>

#include <map>
#include "common/base/check.h"

namespace dyad {

struct ArraySecret::State {
  std::mutex mutex;
  std::vector<std::string> values;
  std::map<std::string, std::shared_ptr<const void>> watch_tokens_by_value;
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
  std::erase_if(state_->watch_tokens_by_value, [&](const auto& entry) {
    return std::ranges::count(state_->values, entry.first) == 0;
  });
  return true;
}

void ArraySecret::demote_value(const std::string& refused_value) {
  const std::lock_guard lock(state_->mutex);
  if (state_->values.front() == refused_value) {
    std::ranges::rotate(state_->values, state_->values.begin() + 1);
  }
}

std::weak_ptr<const void> ArraySecret::watch_value(const std::string& value) const {
  const std::lock_guard lock(state_->mutex);
  if (std::ranges::count(state_->values, value) == 0) {
    return {};
  }
  return state_->watch_tokens_by_value.try_emplace(value, std::make_shared<char>()).first->second;
}

}  // namespace dyad
