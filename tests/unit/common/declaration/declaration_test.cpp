#include <gtest/gtest.h>

#include "common/declaration/declaration_file.h"
#include "common/declaration/declaration_json.h"
#include "support/declarations.h"
#include "support/seed_count.h"
#include "support/status_assertions.h"

namespace dyad {
namespace {

// Each later release must read this file.
constexpr std::string_view version_1_file = R"(version = 1

[[volume]]
name = "ledger"
size = "2MiB"
block_size = 4096
max_iops = 100
max_bandwidth = "200MB"

[[volume]]
name = "db.1"
size = 1536

[[host]]
name = "node1"
nqn = "nqn.2025-01.com.example:node1"
iqn = "iqn.2025-01.com.example:node1"
requires_chap = true
requires_dhchap = true
skip_relogin_delay = true
read_only_volumes = ["db.1"]
[host.luns]
"db.1" = 16700

[[host]]
name = "backup"
nqn = "nqn.2025-01.com.example:backup"
all_volumes = "read-only"

[[host_group]]
name = "cluster"
hosts = ["node1"]
volumes = ["ledger"]
[host_group.luns]
"ledger" = 7

[[schedule]]
name = "hourly"
volumes = ["ledger", "db.1"]
every = "1h"
retain = "1d"
locked = true
)";

// Takes the way of `dyad apply`.
StatusOr<DeclarationPlan> plan_text(const wire::ArrayConfig& config, std::string_view text,
                                    bool should_prune = false) {
  ASSIGN_OR_RETURN(const Declaration parsed, parse_declaration(text, "a.toml"));
  ASSIGN_OR_RETURN(const Declaration decoded, decode_declaration(encode_declaration(parsed)));
  return plan_test_declaration(config, decoded, should_prune);
}

std::string export_text(const wire::ArrayConfig& config) {
  return format_declaration(export_declaration(config));
}

// The order of volumes follows their IDs, which depend on the array.
std::string export_sorted_text(const wire::ArrayConfig& config, bool has_host_luns = true) {
  Declaration declaration = export_declaration(config);
  std::ranges::sort(declaration.volumes, {}, &VolumeDeclaration::name);
  std::ranges::sort(declaration.hosts, {}, &HostDeclaration::name);
  std::ranges::sort(declaration.host_groups, {}, &GroupDeclaration::name);
  std::ranges::sort(declaration.schedules, {}, &ScheduleDeclaration::name);
  const auto sort_mappings = [](MappingDeclaration& object) {
    std::ranges::sort(object.volumes);
    std::ranges::sort(object.read_only_volumes);
  };
  for (HostDeclaration& host : declaration.hosts) {
    sort_mappings(host);
    std::erase_if(host.luns, [&](const auto&) { return !has_host_luns; });
  }
  for (GroupDeclaration& group : declaration.host_groups) {
    sort_mappings(group);
    std::ranges::sort(group.hosts);
  }
  return format_declaration(declaration);
}

std::string replace_text(std::string_view old_text, std::string_view new_text) {
  std::string text(version_1_file);
  return text.replace(text.find(old_text), old_text.size(), new_text);
}

wire::ArrayConfig make_declared_config() {
  return plan_text(make_test_store_config(0), version_1_file).value().config;
}

TEST(Declaration, Version1FileIsExportedAsItWasApplied) {
  const wire::ArrayConfig config = make_declared_config();
  EXPECT_OK(validate_array_config(config, test_store_drive_bytes));
  EXPECT_EQ(export_text(config), version_1_file);
}

TEST(Declaration, ErrorNamesItsLine) {
  for (const auto& [old_text, new_text, expected] : std::to_array<std::array<std::string_view, 3>>({
           {"version = 1", "version = 2\nfuture = 1", "a.toml:1: version: unsupported version 2"},
           {"version = 1", "", "missing required key 'version'"},
           {"max_iops", "max_ios", "a.toml:7: unknown key 'max_ios'"},
           {"max_iops = 100", "max_iops = 1", "a.toml:7: invalid limit"},
           {"4096", "1024", "a.toml:6: invalid block size"},
           {"size = 1536", "size = 0", "a.toml:12: invalid volume size"},
           {"size = 1536", "size = 1536 KiB", "a.toml:12: "},
           {R"(name = "db.1")", R"(name = "ledger")",
            "a.toml:11: volume 'ledger' is declared twice"},
           {R"(["db.1"])", R"(["db.2"])", "a.toml:21: volume 'db.2' is not declared"},
           {"iqn.2025-01", "iqn", "a.toml:17: "},
           {"16700", "300", "a.toml:22: invalid LUN 300"},
           {R"(["node1"])", R"(["node2"])", "a.toml:32: host 'node2' does not exist"},
           {R"(["node1"])", R"(["backup"])", "a.toml:32: host 'backup' maps all volumes"},
           {R"(["db.1"])", R"(["db.1", "ledger"])", "a.toml:15: host group 'cluster' gives"},
           {R"("1h")", R"("1500ms")", "a.toml:40: every: expected whole seconds"},
       })) {
    EXPECT_ERROR(plan_text(make_test_store_config(0), replace_text(old_text, new_text)).status(),
                 expected);
  }
}

TEST(Declaration, ImpossibleChangeIsRefused) {
  for (const auto& [old_text, new_text, expected] : std::to_array<std::array<std::string_view, 3>>({
           {"2MiB", "1MiB", "a.toml:5: cannot shrink"},
           {"4096", "512", "a.toml:6: volume 'ledger' has block_size 4096"},
           {"16700", "3", "a.toml:22: volume 'db.1' is mapped at LUN 16700"},
           {"= 7", "= 8", "a.toml:34: volume 'ledger' is mapped at LUN 7"},
           {"nqn.2025", "nqn.2026", "a.toml:16: host 'node1' has the NQN"},
           {"iqn.2025", "iqn.2026", "a.toml:17: host 'node1' has the IQN"},
           {"all_volumes", "requires_dhchap = true\nall_volumes",
            "a.toml:28: host 'backup' has no"},
       })) {
    EXPECT_ERROR(plan_text(make_declared_config(), replace_text(old_text, new_text)).status(),
                 expected);
  }
}

TEST(Declaration, RenamedVolumeKeepsItsIdentity) {
  const wire::ArrayConfig config = make_test_store_config(1);
  const std::string text = R"(version = 1
volume = [{name = "books", renamed_from = "vol1", size = "1MiB"}])";
  ASSERT_OK_AND_ASSIGN(const DeclarationPlan plan, plan_text(config, text, true));
  ASSERT_EQ(plan.changes.size(), 1);
  EXPECT_EQ(find_volume(plan.config, "books").value()->uuid(), config.volumes(0).uuid());
  EXPECT_TRUE(plan_text(plan.config, text, true).value().changes.empty());
}

TEST(Declaration, LunThatTheSamePlanReleasesIsNotReused) {
  const auto format_file = [](std::string_view volume) {
    return fmt::format(R"(version = 1
volume = [{{name = "{0}", size = 512}}]
host = [{{name = "h", iqn = "iqn.2025-01.com.example:h", volumes = "{0}", luns.{0} = 9}}])",
                       volume);
  };
  ASSERT_OK_AND_ASSIGN(const DeclarationPlan plan,
                       plan_text(make_test_store_config(0), format_file("first")));
  EXPECT_ERROR(plan_text(plan.config, format_file("second"), true).status(),
               "had another volume at LUN 9");
}

TEST(Declaration, JsonWithAnUnknownMemberOrANegativeNumberIsRefused) {
  EXPECT_ERROR(decode_declaration(R"({"hosts": [{"volume": []}]})").status(), "field 'volume'");
  EXPECT_ERROR(decode_declaration(R"({"volumes": [{"max_iops": -1}]})").status(), "number -1");
  EXPECT_ERROR(decode_declaration(R"({"volumes": 1})").status(), "invalid declaration");
  EXPECT_ERROR(decode_declaration(std::string(mib, '[')).status(), "brackets");
}

TEST(DeclarationProperty, ExportPlansNothingOnItsArrayAndReproducesItElsewhere) {
  size_t converged_count = 0;
  const std::vector<uint64_t> seeds = list_seeds(300);
  for (const uint64_t seed : seeds) {
    SCOPED_TRACE(seed);
    FastRandom random(seed);
    const auto draw_index = [&](size_t count) -> size_t { return random.draw_bits() % count; };
    wire::ArrayConfig config = make_group_test_config();
    edit_config_randomly(config, draw_index);
    const std::string text = export_text(config);

    ASSERT_OK_AND_ASSIGN(const DeclarationPlan own_plan, plan_text(config, text, true));
    ASSERT_TRUE(own_plan.changes.empty());
    ASSERT_OK_AND_ASSIGN(const DeclarationPlan blank_plan,
                         plan_text(make_test_store_config(0), text));
    ASSERT_EQ(export_sorted_text(blank_plan.config), export_sorted_text(config));

    Declaration declaration = export_declaration(config);
    wire::ArrayConfig drifted = config;
    edit_config_randomly(drifted, draw_index);
    check_plan_properties(drifted, declaration, false);
    if (check_plan_properties(drifted, declaration, true)) {
      ++converged_count;
      // A member that already maps a volume keeps its LUN, whatever its group's is.
      ASSERT_EQ(
          export_sorted_text(plan_test_declaration(drifted, declaration, true)->config, false),
          export_sorted_text(config, false));
    }
    for (HostDeclaration& host : declaration.hosts) {
      host.luns.clear();
    }
    check_plan_properties(drifted, declaration, random.draw_bits() % 2 == 0);
  }
  EXPECT_GT(converged_count, seeds.size() / 4);
}

}  // namespace
}  // namespace dyad
