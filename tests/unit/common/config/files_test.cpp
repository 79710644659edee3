#include <sys/stat.h>

#include "common/base/file.h"
#include "common/config/node_config.h"
#include "common/config/profile.h"
#include "common/config/toml_table.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace dyad {
namespace {

TomlTable parse_table(std::string_view text) {
  return TomlTable::parse(text, "/etc/dyad/test.toml").value();
}

TEST(TomlTable, ReadsEveryTypeFromAFileWithBomAndCrlf) {
  const TomlTable file = parse_table(
      "\uFEFFcount = 3\r\n\r\nshare = 1\r\nsize = '2 MiB'\r\nbytes = 512\r\ndelay = '1.5s'\r\n"
      "paths = ['key.pub', '/key.pub']\r\naddresses = '[::1]:80'\r\n[[step]]\r\non = true\r\n");
  EXPECT_EQ(file.get_integer("count", 1, 3), 3);
  EXPECT_EQ(file.get_number("share", 0, 1), 1.0);
  EXPECT_EQ(file.get_size("size"), 2 * mib);
  EXPECT_EQ(file.get_size("bytes"), 512);
  EXPECT_EQ(file.get_duration("delay"), 1500ms);
  EXPECT_EQ(file.get_paths("paths"), (std::vector<std::string>{"/etc/dyad/key.pub", "/key.pub"}));
  EXPECT_EQ(file.get_endpoints("addresses"), (std::vector<Endpoint>{{"::1", 80}}));
  EXPECT_TRUE(file.get_tables("step").at(0).get_bool("on"));
  EXPECT_EQ(file.get_table("absent").get_string("name", "default"), "default");
  EXPECT_OK(file.validate());
}

TEST(TomlTable, NamesAMisspelledKeyAndItsLineInsteadOfTheMissingKey) {
  const TomlTable file = parse_table("[[step]]\nsize = 1\n\n[[step]]\nsise = 2\n");
  for (const TomlTable& step : file.get_tables("step")) {
    if (step.get_size("size") == 0) {
      step.reject_value("size", "expected more than 0");
    }
  }
  EXPECT_ERROR(file.validate(), "test.toml:5: unknown key 'sise'; expected one of: size");
}

TEST(TomlTable, NamesTheCauseOfAnInvalidInteger) {
  for (const char* text : {"count = 0", "count = 4", "count = -1", "count = 1.5", "count = '2'"}) {
    const TomlTable file = parse_table(text);
    file.get_integer("count", 1, 3);
    EXPECT_ERROR(file.validate(), "test.toml:1: count: expected an integer from 1 to 3") << text;
  }
}

TEST(TomlTable, NamesAMissingKey) {
  const TomlTable file = parse_table("");
  file.get_endpoint("listen");
  EXPECT_ERROR(file.validate(), "test.toml: missing required key 'listen'");
}

TEST(TomlTable, NamesTheLineOfASyntaxError) {
  EXPECT_ERROR(TomlTable::parse("a = 1\nb = 2GiB\n", "test.toml").status(), "test.toml:2: ");
}

TEST(NodeConfig, LoadsTheControllerConfigThatWasSaved) {
  const TemporaryDirectory directory;
  const ControllerConfig config{.slot = Slot::b,
                                .enclosure = {"::1", 7000},
                                .secret_file = "/a \"quoted\" \\ path/é",
                                .cache_file = "/cache",
                                .cache_battery_backed = true,
                                .cores = 5,
                                .io_backend = IoBackend::epoll,
                                .failure_timeout = 1500ms,
                                .firmware_directory = "/firmware",
                                .trusted_key_files = {"/1.pub", "/2.pub"},
                                .solo_write_through = false,
                                .resync_newest_first = false,
                                .destage_threshold_percent = 10,
                                .poll_duration = 50us};
  ASSERT_OK(save_controller_config(directory.get_path("a.toml"), config));
  ASSERT_OK_AND_ASSIGN(const auto loaded, load_controller_config(directory.get_path("a.toml")));
  EXPECT_EQ(loaded, config);
}

TEST(NodeConfig, LoadsTheEnclosureConfigThatWasSaved) {
  const TemporaryDirectory directory;
  const EnclosureConfig config{.listen = {"127.0.0.1", 7000},
                               .secret_file = "/secret",
                               .drive_directory = "/drives",
                               .drive_size = gib,
                               .write_rate = 1'000'000'001,
                               .cores = 3};
  ASSERT_OK(save_enclosure_config(directory.get_path("e.toml"), config));
  ASSERT_OK_AND_ASSIGN(const auto loaded, load_enclosure_config(directory.get_path("e.toml")));
  EXPECT_EQ(loaded, config);
}

TEST(SecretFile, IgnoresABomAndSurroundingWhitespace) {
  const TemporaryDirectory directory;
  ASSERT_OK(write_file_atomically(directory.get_path("secret"), "\uFEFF0123456789abcdef\r\n\r\n"));
  EXPECT_EQ(read_secret_file(directory.get_path("secret")).value(), "0123456789abcdef");
}

TEST(SecretFile, RefusesAShortOrWorldReadableSecret) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path("secret");
  ASSERT_OK(write_file_atomically(path, "short"));
  EXPECT_ERROR(read_secret_file(path).status(), "at least 16");
  ASSERT_EQ(::chmod(path.c_str(), 0644), 0);
  EXPECT_ERROR(read_secret_file(path).status(), "chmod 600");
}

TEST(Profile, LoadsFromADirectoryAFileOrTheEnvironment) {
  const TemporaryDirectory directory;
  Profile profile{.nqn = "nqn.2024-01.com.example:array",
                  .management_addresses = {{{"127.0.0.1", 1}, {"127.0.0.1", 2}}},
                  .nvme_portals = {std::vector<Endpoint>{{"127.0.0.1", 3}, {"127.0.0.1", 4}}, {}},
                  .certificate_file = "/array.pem",
                  .token_file = "token"};
  ASSERT_OK(save_profile(directory.get_path(profile_file_name), profile));
  profile.token_file = directory.get_path("token");

  EXPECT_EQ(load_profile(directory.get_path()).value(), profile);
  EXPECT_EQ(load_profile(directory.get_path(profile_file_name)).value(), profile);
  ::setenv("DYAD_ARRAY", directory.get_path().c_str(), 1);
  EXPECT_EQ(load_profile("").value(), profile);
  ::unsetenv("DYAD_ARRAY");
  EXPECT_ERROR(load_profile("").status(), "set --array or DYAD_ARRAY");
}

}  // namespace
}  // namespace dyad
