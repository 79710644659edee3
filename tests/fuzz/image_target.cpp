#include "common/base/check.h"
#include "common/image/image.h"
#include "fuzz/targets.h"

namespace dyad::fuzz {
namespace {

std::string generate_manifest(Input& input, const std::string& program) {
  const std::array<std::pair<std::string, std::string>, 7> members{
      {{"version", R"("1.0.0")"},
       {"min_format_level", "1"},
       {"max_format_level", "2"},
       {"min_mirror_protocol", "1"},
       {"max_mirror_protocol", "2"},
       {"program_bytes", std::to_string(input.mutate_number(program.size()))},
       {"program_sha256", '"' + image::compute_sha256(program) + '"'}}};
  const size_t nesting_depth = input.mutate_number<uint16_t>(1);
  const std::string nested_arrays =
      std::string(nesting_depth, '[') + std::string(nesting_depth, ']');
  std::string manifest = R"({"unknown":)" + nested_arrays;
  for (const auto& [name, value] : members) {
    const std::array<std::string_view, 8> values{value, "-1",   "1e99", "4294967297",
                                                 "0.5", "null", "true", "{}"};
    manifest += fmt::format(R"(,"{}":{})", name, values[input.mutate_number(0U) % values.size()]);
  }
  return input.mutate_message(manifest + '}');
}

}  // namespace

bool fuzz_image(Input& input) {
  constexpr image::PrivateKey key{{1}};
  const std::string program(input.take_index(64), 'p');
  const std::string manifest = generate_manifest(input, program);
  const std::array header_fields{input.mutate_number(1U),
                                 input.mutate_number(static_cast<uint32_t>(manifest.size()))};
  std::string signed_contents = "DYADIMG\n" + encode_message(header_fields, manifest);
  signed_contents += encode_message(image::sign_message(signed_contents, key), program);
  const std::string contents = input.mutate_message(signed_contents);

  const auto parsed = image::parse_image(contents);
  const auto verified = image::verify_image(contents, {image::derive_public_key(key)});
  if (!verified.ok()) {
    CHECK(input.get_mutation_count() > 0);
    return false;
  }
  CHECK(parsed.ok() && contents == signed_contents && verified->program == program);
  // A number that does not fit must be refused, not converted.
  CHECK(manifest.find(std::to_string(verified->manifest.max_format_level())) != std::string::npos);
  return true;
}

}  // namespace dyad::fuzz
