#include "common/declaration/declaration_json.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace dyad {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(VolumeDeclaration, name, lines, renamed_from,
                                                size_bytes, block_bytes, max_iops,
                                                max_bytes_per_second)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HostDeclaration, name, lines, volumes,
                                                read_only_volumes, luns, nqn, iqn, all_volumes,
                                                skip_relogin_delay, requires_chap, requires_dhchap)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(GroupDeclaration, name, lines, volumes,
                                                read_only_volumes, luns, hosts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ScheduleDeclaration, name, lines, volumes,
                                                interval_seconds, retention_seconds, locked)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Declaration, version, source, volumes, hosts,
                                                host_groups, schedules)

namespace {

// They bound the memory of a parsed document, and exceed what the largest array needs.
constexpr int max_json_bracket_count = 100'000;
constexpr int max_json_comma_count = 1'000'000;

Status check_keys_known(const nlohmann::json& input, const nlohmann::json& reference) {
  for (auto member = input.begin(); input.is_object() && member != input.end(); ++member) {
    if (!reference.contains(member.key())) {
      return make_input_error("unknown field '{:.64}'", member.key());
    }
  }
  return {};
}

// The conversion ignores unknown members.
template <typename Object>
Status check_objects_known(const nlohmann::json& input, const char* key) {
  const nlohmann::json reference = Object();
  for (size_t index = 0; input.contains(key) && index < input[key].size(); ++index) {
    RETURN_IF_ERROR(check_keys_known(input[key][index], reference));
  }
  return {};
}

}  // namespace

std::string encode_declaration(const Declaration& declaration) {
  return nlohmann::json(declaration).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

StatusOr<Declaration> decode_declaration(std::string_view text) try {
  if (std::ranges::count(text, '[') + std::ranges::count(text, '{') > max_json_bracket_count ||
      std::ranges::count(text, ',') > max_json_comma_count) {
    return make_input_error("the declaration has more than {} brackets or {} commas",
                            max_json_bracket_count, max_json_comma_count);
  }
  const nlohmann::json input = nlohmann::json::parse(text);
  // The conversion would wrap a negative number, and truncate a fraction.
  for (std::vector<const nlohmann::json*> pending{&input}; !pending.empty();) {
    const nlohmann::json& value = *pending.back();
    pending.pop_back();
    if (value.is_number() && !value.is_number_unsigned()) {
      return make_input_error("invalid number {}: expected an integer from 0", value.dump());
    }
    for (auto item = value.begin(); value.is_structured() && item != value.end(); ++item) {
      pending.push_back(&*item);
    }
  }
  RETURN_IF_ERROR(check_keys_known(input, Declaration()));
  auto declaration = input.get<Declaration>();
  RETURN_IF_ERROR(check_objects_known<VolumeDeclaration>(input, "volumes"));
  RETURN_IF_ERROR(check_objects_known<HostDeclaration>(input, "hosts"));
  RETURN_IF_ERROR(check_objects_known<GroupDeclaration>(input, "host_groups"));
  RETURN_IF_ERROR(check_objects_known<ScheduleDeclaration>(input, "schedules"));
  return declaration;
} catch (const nlohmann::json::exception& error) {
  return make_input_error("invalid declaration: {:.256}", error.what());
}

}  // namespace dyad
