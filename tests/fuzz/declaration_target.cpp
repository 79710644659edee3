// A configuration file or its JSON form is refused, or its plan has the invariants of plan.h.
#include "common/declaration/declaration_file.h"
#include "common/declaration/declaration_json.h"
#include "fuzz/targets.h"
#include "support/declarations.h"

namespace dyad::fuzz {

bool fuzz_declaration(Input& input) {
  const auto draw_index = [&](size_t count) -> size_t { return input.take_index(count); };
  const bool is_json = input.take_bool();
  const bool should_prune = input.take_bool();
  wire::ArrayConfig config = make_group_test_config();
  edit_config_randomly(config, draw_index);
  const Declaration exported = export_declaration(config);
  const std::string text =
      input.mutate_message(is_json ? encode_declaration(exported) : format_declaration(exported));
  const StatusOr<Declaration> declaration =
      is_json ? decode_declaration(text) : parse_declaration(text, "array.toml");
  if (input.take_bool()) {
    edit_config_randomly(config, draw_index);
  }
  return declaration.ok() && check_plan_properties(config, *declaration, should_prune);
}

}  // namespace dyad::fuzz
