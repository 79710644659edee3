#pragma once

#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/base/ids.h"
#include "common/base/status.h"

namespace dyad::api {

using FieldNames = std::initializer_list<std::string_view>;

// A request's query parameters, and the members of its JSON body.
class RequestFields {
 public:
  using Value = std::variant<bool, uint64_t, std::string, std::vector<std::string>>;

  // An empty body has no members, and a null member is absent. Refuses a field that is not in
  // `known_names`.
  static StatusOr<RequestFields> parse(const std::multimap<std::string, std::string>& parameters,
                                       const std::string& body, FieldNames known_names);

  bool contains(const std::string& name) const { return values_.contains(name); }

  // Without `default_value`, the field is required.
  template <typename T>
  StatusOr<T> get_value(const std::string& name, const std::optional<T>& default_value = {}) const {
    const auto field = values_.find(name);
    if (field == values_.end()) {
      return default_value ? StatusOr<T>(*default_value)
                           : make_input_error("missing required field '{}'", name);
    }
    if (!std::holds_alternative<T>(field->second)) {
      return make_input_error("field '{}' must be {}", name, describe_type(T{}));
    }
    return std::get<T>(field->second);
  }

  template <typename T>
  StatusOr<std::optional<T>> get_optional_value(const std::string& name) const {
    return contains(name) ? StatusOr<std::optional<T>>(get_value<T>(name)) : std::optional<T>();
  }

  StatusOr<std::optional<Slot>> get_optional_slot(const std::string& name) const;
  // Parses a query parameter, which is always text.
  StatusOr<uint64_t> get_number_parameter(const std::string& name, uint64_t default_value) const;

  // Returns " name=value" for each field, except one whose name contains "secret".
  std::string format_public_fields() const;

 private:
  static std::string_view describe_type(const Value& value);
  Status add_members(const std::string& body, FieldNames known_names);

  std::map<std::string, Value> values_;
};

}  // namespace dyad::api
