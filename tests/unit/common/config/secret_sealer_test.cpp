#include "common/config/secret_sealer.h"

#include "common/config/credentials.h"
#include "common/nvme_wire/nvme_authentication.h"
#include "support/status_assertions.h"

namespace dyad {
namespace {

class SecretSealerTest : public testing::Test {
 protected:
  void SetUp() override {
    config_.set_format_level(3);
    config_.mutable_access()->set_certificate_pem("certificate");
    config_.mutable_access()->set_private_key_pem("plaintext-1");
    config_.mutable_access()->set_next_private_key_pem("plaintext-2");
    config_.add_hosts()->set_id(1);
    wire::HostConfig& host = *config_.add_hosts();
    host.set_id(2);
    host.mutable_chap()->set_secret("plaintext-3");
    host.mutable_mutual_chap()->set_secret("plaintext-4");
    host.set_dhchap_host_secret("plaintext-5");
    host.set_dhchap_controller_secret("plaintext-6");
    original_config_ = config_;
    ASSERT_OK(sealer_.seal_secrets(config_, fill_secure_random));
    ASSERT_TRUE(stored_config_.ParseFromString(serialize_stored_config(config_)));
  }

  SecretSealer sealer_{"array-secret"};
  wire::ArrayConfig original_config_;
  wire::ArrayConfig config_;
  wire::ArrayConfig stored_config_;
};

TEST_F(SecretSealerTest, StoredFormHasNoSecretAndALowerLevelRestoresTheOriginal) {
  EXPECT_EQ(stored_config_.SerializeAsString().find("plaintext"), std::string::npos);
  SecretSealer reader("array-secret");
  ASSERT_OK(reader.open_secrets(stored_config_));
  stored_config_.set_format_level(2);
  original_config_.set_format_level(2);
  ASSERT_OK(reader.seal_secrets(stored_config_, fill_secure_random));
  EXPECT_EQ(serialize_stored_config(stored_config_), original_config_.SerializeAsString());
}

TEST_F(SecretSealerTest, EncryptsAgainOnlyAfterASecretChanges) {
  ASSERT_OK(sealer_.seal_secrets(config_, fill_secure_random));
  EXPECT_EQ(serialize_stored_config(config_), stored_config_.SerializeAsString());
  config_.mutable_hosts(0)->mutable_chap()->set_secret("added");
  config_.mutable_hosts(1)->clear_chap();
  ASSERT_OK(sealer_.seal_secrets(config_, fill_secure_random));
  ASSERT_TRUE(stored_config_.ParseFromString(serialize_stored_config(config_)));
  ASSERT_OK(sealer_.open_secrets(stored_config_));
  EXPECT_EQ(stored_config_.SerializeAsString(), config_.SerializeAsString());
}

TEST_F(SecretSealerTest, RefusesAnotherSecretAndAnyChangedByte) {
  EXPECT_ERROR(SecretSealer("another-secret").open_secrets(stored_config_), "cannot decrypt");
  for (char& byte : *stored_config_.mutable_sealed_secrets()->mutable_ciphertext()) {
    byte ^= 1;
    EXPECT_ERROR(sealer_.open_secrets(stored_config_), "cannot decrypt");
    byte ^= 1;
  }
}

TEST_F(SecretSealerTest, LostSecretsAreReplacedOnlyForHostsThatHadOne) {
  replace_lost_secrets(stored_config_, {});
  EXPECT_FALSE(stored_config_.hosts(0).has_chap());
  const wire::HostConfig& host = stored_config_.hosts(1);
  EXPECT_NE(host.chap().secret(), host.mutual_chap().secret());
  EXPECT_OK(nvme::parse_dhchap_secret(host.dhchap_host_secret()));
}

}  // namespace
}  // namespace dyad
