#include "common/config/secret_sealer.h"

#include <absl/strings/escaping.h>

#include "common/base/check.h"
#include "common/base/crc32.h"
#include "common/config/access_edits.h"
#include "common/config/cipher.h"
#include "common/config/credentials.h"
#include "common/config/store_config.h"
#include "common/config/stored_config.h"
#include "common/format/features.h"
#include "common/io/cache_encryption.h"

namespace dyad {
namespace {

// In the stored form, it shows that a host has a secret.
constexpr const char* sealed_marker = "sealed";

std::string derive_wrapping_key(const std::string& secret_value, const wire::ArrayConfig& config) {
  return derive_cipher_key(secret_value, "dyad sealed secrets " + config.uuid());
}

// These two functions define the secret fields, besides each family's key.
void copy_secrets(const wire::AccessConfig& source, wire::AccessConfig& destination) {
  destination.set_certificate_pem(source.certificate_pem());
  destination.set_private_key_pem(source.private_key_pem());
  destination.set_next_private_key_pem(source.next_private_key_pem());
  destination.set_imported_private_key_pem(source.imported_private_key_pem());
  destination.set_saved_cache_private_key(source.saved_cache_private_key());
}

template <typename Transform>
void copy_secrets(const wire::HostConfig& source, wire::HostConfig& destination,
                  Transform transform) {
  if (!source.chap().secret().empty()) {
    destination.mutable_chap()->set_secret(transform(source.chap().secret()));
  }
  if (!source.mutual_chap().secret().empty()) {
    destination.mutable_mutual_chap()->set_secret(transform(source.mutual_chap().secret()));
  }
  if (!source.dhchap_host_secret().empty()) {
    destination.set_dhchap_host_secret(transform(source.dhchap_host_secret()));
  }
  if (!source.dhchap_controller_secret().empty()) {
    destination.set_dhchap_controller_secret(transform(source.dhchap_controller_secret()));
  }
}

std::string serialize_secrets(const wire::ArrayConfig& config) {
  wire::ArrayConfig secrets;
  copy_secrets(config.access(), *secrets.mutable_access());
  for (const wire::HostConfig& host : config.hosts()) {
    wire::HostConfig& host_secrets = *secrets.add_hosts();
    host_secrets.set_id(host.id());
    copy_secrets(host, host_secrets, std::identity());
  }
  for (const wire::FamilyConfig& family : config.store().families()) {
    wire::FamilyConfig& family_secrets = *secrets.mutable_store()->add_families();
    family_secrets.set_id(family.id());
    family_secrets.set_key(family.key());
  }
  return secrets.SerializeAsString();
}

// `secrets` may have further families: an offline repair removes one without the array secret.
Status copy_family_keys(const wire::ArrayConfig& secrets, wire::ArrayConfig& config,
                        bool should_verify) {
  for (int index = 0; index < config.store().families_size(); ++index) {
    wire::FamilyConfig& family = *config.mutable_store()->mutable_families(index);
    const wire::FamilyConfig* sealed = find_family(secrets.store(), family.id());
    if (sealed == nullptr || sealed->key().size() != family_key_bytes ||
        (should_verify && compute_key_check_value(sealed->key()) != family.key_check_value())) {
      return make_error(StatusCode::kDataLoss, "the sealed secrets lack the key of family_id={}",
                        family.id());
    }
    family.set_key(sealed->key());
  }
  return {};
}

// The result is valid for both CHAP and DH-HMAC-CHAP.
std::string generate_host_secret() {
  std::string key = hash_token(generate_secret());
  const uint32_t checksum = compute_crc32(view_bytes(key));
  key += view_text(view_struct(checksum));
  return fmt::format("DHHC-1:00:{}:", absl::Base64Escape(key));
}

}  // namespace

Status SecretSealer::open_secrets(wire::ArrayConfig& config) {
  if (!config.has_sealed_secrets()) {
    return {};
  }
  RETURN_IF_ERROR(decrypt_secrets(config));
  wire::ArrayConfig secrets;
  if (!secrets.ParseFromString(plaintext_) ||
      !std::ranges::equal(secrets.hosts(), config.hosts(), {}, &wire::HostConfig::id,
                          &wire::HostConfig::id)) {
    return make_error(StatusCode::kDataLoss,
                      "the sealed secrets do not match the configured hosts");
  }
  copy_secrets(secrets.access(), *config.mutable_access());
  for (int index = 0; index < config.hosts_size(); ++index) {
    copy_secrets(secrets.hosts(index), *config.mutable_hosts(index), std::identity());
  }
  RETURN_IF_ERROR(copy_family_keys(secrets, config, /*should_verify=*/!are_keys_verified_));
  are_keys_verified_ = true;
  return {};
}

Status SecretSealer::seal_secrets(wire::ArrayConfig& config, RandomSource fill_random) {
  if (!has_feature(config.format_level(), Feature::encrypted_secrets)) {
    config.clear_sealed_secrets();
    return {};
  }
  if (std::ranges::any_of(config.store().families(),
                          [](const wire::FamilyConfig& family) { return family.key().empty(); })) {
    return make_error(StatusCode::kFailedPrecondition,
                      "new sealed secrets would destroy the keys of the volumes: restore the array "
                      "secret that sealed them");
  }
  if (has_feature(config.format_level(), Feature::encrypted_cache) &&
      config.access().saved_cache_private_key().empty()) {
    std::string& key = *config.mutable_access()->mutable_saved_cache_private_key();
    key.resize(cache_private_key_bytes);
    fill_random(std::as_writable_bytes(std::span(key)));
  }
  if (!config.has_sealed_secrets()) {
    return create_data_key(config, fill_random);
  }
  RETURN_IF_ERROR(decrypt_secrets(config));
  if (const std::string plaintext = serialize_secrets(config); plaintext != plaintext_) {
    config.mutable_sealed_secrets()->set_ciphertext(
        encrypt_message(data_key_, plaintext, fill_random));
  }
  return {};
}

void SecretSealer::check_invariants() const {
  DCHECK_EQ(data_key_.size(), ciphertext_.empty() ? 0 : cipher_key_bytes);
  DCHECK_LE(plaintext_.size(), ciphertext_.size());
}

Status SecretSealer::decrypt_secrets(const wire::ArrayConfig& config) {
  DEBUG_ONLY(check_invariants());
  const wire::SealedSecrets& sealed = config.sealed_secrets();
  if (!ciphertext_.empty() && sealed.ciphertext() == ciphertext_) {
    return {};
  }
  std::vector<std::string> candidate_keys{data_key_};
  for (const std::string& secret_value : array_secret_.get_values()) {
    for (const std::string& wrapped_key : sealed.wrapped_keys()) {
      candidate_keys.push_back(
          decrypt_message(derive_wrapping_key(secret_value, config), wrapped_key).value_or(""));
    }
  }
  for (const std::string& key : candidate_keys) {
    if (std::optional<std::string> plaintext = decrypt_message(key, sealed.ciphertext())) {
      data_key_ = key;
      ciphertext_ = sealed.ciphertext();
      plaintext_ = *std::move(plaintext);
      are_keys_verified_ = false;
      return {};
    }
  }
  if (!config.store().families().empty()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the array secret cannot decrypt the keys of the volumes: restore the "
                      "previous secret on all nodes");
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "the array secret cannot decrypt the TLS key and the hosts' secrets: restore "
                    "the previous secret on all nodes, or run 'dyad node reset-credentials'");
}

Status SecretSealer::create_data_key(wire::ArrayConfig& config, RandomSource fill_random) const {
  wire::SealedSecrets sealed;
  if (!config.access().private_key_pem().empty()) {
    ASSIGN_OR_RETURN(const Credentials placeholder, generate_credentials({}));
    sealed.set_placeholder_certificate_pem(placeholder.access.certificate_pem());
    sealed.set_placeholder_private_key_pem(placeholder.access.private_key_pem());
  }
  std::string data_key(cipher_key_bytes, '\0');
  fill_random(std::as_writable_bytes(std::span(data_key)));
  for (const std::string& secret_value : array_secret_.get_values()) {
    sealed.add_wrapped_keys(
        encrypt_message(derive_wrapping_key(secret_value, config), data_key, fill_random));
  }
  sealed.set_ciphertext(encrypt_message(data_key, serialize_secrets(config), fill_random));
  *config.mutable_sealed_secrets() = std::move(sealed);
  return {};
}

std::string serialize_stored_config(wire::ArrayConfig config) {
  if (!config.has_sealed_secrets()) {
    return encode_stored_config(config);
  }
  wire::AccessConfig placeholder;
  placeholder.set_certificate_pem(config.sealed_secrets().placeholder_certificate_pem());
  placeholder.set_private_key_pem(config.sealed_secrets().placeholder_private_key_pem());
  copy_secrets(placeholder, *config.mutable_access());
  for (wire::HostConfig& host : *config.mutable_hosts()) {
    copy_secrets(host, host, [](const std::string&) { return sealed_marker; });
  }
  for (int index = 0; index < config.store().families_size(); ++index) {
    config.mutable_store()->mutable_families(index)->clear_key();
  }
  return encode_stored_config(config);
}

void replace_lost_secrets(wire::ArrayConfig& config, const wire::AccessConfig& access) {
  config.clear_sealed_secrets();
  copy_secrets(access, *config.mutable_access());
  config.mutable_access()->clear_next_certificate_pem();
  remove_imported_certificate(*config.mutable_access());
  for (wire::HostConfig& host : *config.mutable_hosts()) {
    copy_secrets(host, host, [](const std::string&) { return generate_host_secret(); });
  }
}

}  // namespace dyad
