#pragma once

#include <absl/strings/numbers.h>

#include "admin/cli/command.h"

namespace dyad::cli {

// Declares options that each overwrite one member of `Options`, if they are given.
template <typename Options>
class OptionSet {
 public:
  explicit OptionSet(const Command& command) : command_(command) {}

  template <typename Member, typename Parser>
  void add_option(const std::string& name, const std::string& description, Member Options::* member,
                  Parser parse_value) {
    const std::string& text = command_.add_option(name, description);
    setters_.emplace_back([name, member, parse_value, &text](Options& options) -> Status {
      if (text.empty()) {
        return {};
      }
      const auto value = parse_value(text);
      if (!value.ok()) {
        return make_input_error("{}: {}", name, get_message(value.status()));
      }
      options.*member = *value;
      return {};
    });
  }

  void add_list(const std::string& name, const std::string& description,
                std::vector<std::string> Options::* member) {
    setters_.emplace_back(
        [member, &values = command_.add_list(name, description)](Options& options) {
          if (!values.empty()) {
            options.*member = values;
          }
          return Status();
        });
  }

  void add_flag(const std::string& name, const std::string& description, bool Options::* member,
                bool value) {
    setters_.emplace_back(
        [member, value, &is_given = command_.add_flag(name, description)](Options& options) {
          if (is_given) {
            options.*member = value;
          }
          return Status();
        });
  }

  StatusOr<Options> read_options(Options defaults) const {
    for (const auto& set_member : setters_) {
      RETURN_IF_ERROR(set_member(defaults));
    }
    return defaults;
  }

 private:
  Command command_;
  std::vector<std::function<Status(Options&)>> setters_;
};

template <typename Integer, Integer min, Integer max>
StatusOr<Integer> parse_integer(const std::string& text) {
  Integer value = 0;
  if (!absl::SimpleAtoi(text, &value) || value < min || value > max) {
    return make_input_error("expected an integer from {} to {}, not '{}'", min, max, text);
  }
  return value;
}

template <uint32_t max>
constexpr auto parse_count = parse_integer<uint32_t, 1, max>;

}  // namespace dyad::cli
