#pragma once

#include <memory>
#include <string>
#include <vector>

namespace dyad {

// The key that authenticates an array's links. During a rotation it has two values: an acceptor
// takes either, and a connector uses the first until a peer refuses it.
//
// Copies share their values, so one update reaches every link of a process. It is thread-safe.
class ArraySecret {
 public:
  // These are implicit: outside a rotation, the secret is one string.
  ArraySecret(std::string value = {});
  ArraySecret(const char* value) : ArraySecret(std::string(value)) {}

  // The result is never empty.
  std::vector<std::string> get_values() const;
  // Returns false, and keeps the current order, if `values` has the same members.
  bool replace_values(std::vector<std::string> values);
  // Makes connectors try another value than `refused_value`, if there is one.
  void demote_value(const std::string& refused_value);
  // The result expires when `value` is no longer one of the values.
  std::weak_ptr<const void> watch_value(const std::string& value) const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace dyad
