#include "controller/management/api/request_fields.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/config/node_config.h"
#include "common/protocol/management.h"

namespace dyad::api {
namespace {

// Limits the nesting depth, because the JSON library copies a value recursively.
constexpr int max_bracket_count = 512;

std::optional<RequestFields::Value> convert_value(const Json& value) {
  if (value.is_boolean()) {
    return value.get<bool>();
  }
  if (value.is_number_unsigned()) {
    return value.get<uint64_t>();
  }
  if (value.is_string()) {
    return value.get<std::string>();
  }
  if (value.is_array() && std::all_of(value.begin(), value.end(), std::mem_fn(&Json::is_string))) {
    return value.get<std::vector<std::string>>();
  }
  return std::nullopt;
}

Status check_field_known(const std::string& name, FieldNames known_names) {
  return std::ranges::count(known_names, name) > 0 ? Status()
                                                   : make_input_error("unknown field '{}'", name);
}

}  // namespace

StatusOr<RequestFields> RequestFields::parse(
    const std::multimap<std::string, std::string>& parameters, const std::string& body,
    FieldNames known_names) {
  RequestFields fields;
  RETURN_IF_ERROR(body.empty() ? Status() : fields.add_members(body, known_names));
  for (const auto& [name, text] : parameters) {
    RETURN_IF_ERROR(check_field_known(name, known_names));
    const Value value = text == "true" || text == "false" ? Value(text == "true") : Value(text);
    if (!fields.values_.emplace(name, value).second) {
      return make_input_error("duplicate field '{}'", name);
    }
  }
  return fields;
}

Status RequestFields::add_members(const std::string& body, FieldNames known_names) {
  if (std::ranges::count(body, '[') + std::ranges::count(body, '{') > max_bracket_count) {
    return make_input_error("the request body has more than {} brackets", max_bracket_count);
  }
  const Json document = Json::parse(body, nullptr, /*allow_exceptions=*/false);
  if (!document.is_object()) {
    return make_input_error("the request body is not a valid JSON object");
  }
  for (const auto& [name, member] : document.items()) {
    RETURN_IF_ERROR(check_field_known(name, known_names));
    if (std::optional<Value> value = convert_value(member)) {
      values_.emplace(name, *std::move(value));
    } else if (!member.is_null()) {
      return make_input_error(
          "field '{}' is not a boolean, an unsigned integer, a string or an array of strings",
          name);
    }
  }
  return {};
}

StatusOr<std::optional<Slot>> RequestFields::get_optional_slot(const std::string& name) const {
  std::optional<Slot> slot;
  if (values_.contains(name)) {
    ASSIGN_OR_RETURN(const std::string text, get_value<std::string>(name));
    ASSIGN_OR_RETURN(slot, parse_slot(text));
  }
  return slot;
}

StatusOr<uint64_t> RequestFields::get_number_parameter(const std::string& name,
                                                       uint64_t default_value) const {
  uint64_t value = default_value;
  if (contains(name) && !absl::SimpleAtoi(get_value<std::string>(name).value_or(""), &value)) {
    return make_input_error("field '{}' must be an unsigned integer", name);
  }
  return value;
}

std::string RequestFields::format_public_fields() const {
  const auto format_value = [](const auto& value) {
    if constexpr (std::is_same_v<decltype(value), const std::vector<std::string>&>) {
      return absl::StrJoin(value, ",");
    } else {
      return fmt::format("{}", value);
    }
  };
  std::string text;
  for (const auto& [name, value] : values_) {
    if (name.find("secret") == std::string::npos) {
      text += fmt::format(" {}={}", name, std::visit(format_value, value));
    }
  }
  return text;
}

std::string_view RequestFields::describe_type(const Value& value) {
  constexpr std::array names{"a boolean", "an unsigned integer", "a string", "an array of strings"};
  return names.at(value.index());
}

}  // namespace dyad::api
