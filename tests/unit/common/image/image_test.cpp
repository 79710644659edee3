#include "common/image/image.h"

#include <absl/strings/match.h>
#include <sys/stat.h>

#include "common/base/version.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace dyad::image {
namespace {

class ImageTest : public ::testing::Test {
 protected:
  bool is_refused_as(std::string_view contents, const char* cause) const {
    return absl::StrContains(verify_image(contents, trusted_keys_).status().message(), cause);
  }

  PrivateKey key_ = generate_private_key();
  TrustedKeys trusted_keys_{derive_public_key(generate_private_key()), derive_public_key(key_)};
  std::string contents_ = pack_image(describe_build(), "program", key_).value();
};

TEST_F(ImageTest, PreservesManifestAndProgram) {
  ASSERT_OK_AND_ASSIGN(Image image, verify_image(contents_, trusted_keys_));
  EXPECT_EQ(image.program, "program");
  EXPECT_EQ(image.manifest.version(), get_firmware_version());
  EXPECT_EQ(image.manifest.id().size(), 16);
  image.manifest.clear_id();
  EXPECT_EQ(format_manifest(image.manifest), describe_build());
}

TEST_F(ImageTest, RefusesEveryChangedByte) {
  for (size_t index = 0; index < contents_.size(); ++index) {
    std::string changed = contents_;
    changed[index] = static_cast<char>(changed[index] ^ (1 << (index % 8)));
    EXPECT_FALSE(verify_image(changed, trusted_keys_).ok()) << index;
  }
}

TEST_F(ImageTest, RefusesEveryOtherLength) {
  for (size_t length = 0; length < contents_.size(); ++length) {
    EXPECT_FALSE(parse_image(contents_.substr(0, length)).ok()) << length;
  }
  EXPECT_FALSE(parse_image(contents_ + "x").ok());
}

TEST_F(ImageTest, NamesTheCauseOfARefusal) {
  EXPECT_TRUE(is_refused_as("this is a text file", "not a Dyad firmware image"));
  EXPECT_TRUE(is_refused_as(contents_.substr(0, contents_.size() - 1), "truncated"));
  EXPECT_TRUE(is_refused_as(contents_.substr(0, contents_.size() - 1) + "x", "SHA-256"));
  EXPECT_TRUE(is_refused_as(sign_image(contents_, generate_private_key()).value(), "untrusted"));
  EXPECT_TRUE(is_refused_as(std::string(contents_).replace(8, 1, "\2"), "format_version=2"));
}

TEST_F(ImageTest, IdDependsOnProgramButNotOnKey) {
  const auto get_id = [](const StatusOr<std::string>& contents) {
    return parse_image(contents.value()).value().manifest.id();
  };
  EXPECT_EQ(get_id(contents_), get_id(sign_image(contents_, generate_private_key())));
  EXPECT_NE(get_id(contents_), get_id(pack_image(describe_build(), "Program", key_)));
}

TEST_F(ImageTest, AcceptsManifestMembersOfNewerFirmware) {
  const std::string description = R"({"features":["a"],)" + describe_build().substr(1);
  ASSERT_OK_AND_ASSIGN(const std::string contents, pack_image(description, "program", key_));
  EXPECT_TRUE(absl::StrContains(contents, "features"));
  EXPECT_OK(verify_image(contents, trusted_keys_));
}

TEST_F(ImageTest, RefusesToPackAnInvalidDescription) {
  for (const char* description : {"", "[]", "{}", R"({"version":1})"}) {
    EXPECT_FALSE(pack_image(description, "program", key_).ok()) << description;
  }
  EXPECT_FALSE(pack_image(describe_build(), "program", key_, {.version = "1\n\xff"}).ok());
}

TEST_F(ImageTest, SavedKeysSignAndVerify) {
  const TemporaryDirectory directory;
  const std::string private_path = directory.get_path("key.pem");
  const std::string public_path = directory.get_path("key.pub");
  ASSERT_OK(save_private_key(private_path, key_));
  ASSERT_OK(save_public_key(public_path, derive_public_key(key_)));

  ASSERT_OK_AND_ASSIGN(const PrivateKey key, load_private_key(private_path));
  ASSERT_OK_AND_ASSIGN(const TrustedKeys keys, load_trusted_keys({public_path}));
  EXPECT_OK(verify_image(sign_image(contents_, key).value(), keys));
  EXPECT_FALSE(load_private_key(public_path).ok());
  struct stat attributes{};
  ASSERT_EQ(::stat(private_path.c_str(), &attributes), 0);
  EXPECT_EQ(attributes.st_mode & 077, 0);
}

}  // namespace
}  // namespace dyad::image
