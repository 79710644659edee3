// From format level 3, the drives and the enclosure link carry the TLS keys and the hosts' CHAP and
// DH-HMAC-CHAP secrets only in ArrayConfig.sealed_secrets. So are the keys of the families at
// level 4. A random data key encrypts them, and the array secret, which is not on the drives,
// encrypts the data key.
//
// A configuration with sealed_secrets has two forms. The *open* form, which programs work with,
// also has the secret fields. The *stored* form does not.
#pragma once

#include "common/base/array_secret.h"
#include "common/config/array_config.h"

namespace dyad {

// Remembers the latest data key and plaintext, so a configuration change that affects no secret,
// such as a takeover's, needs no cryptography.
class SecretSealer {
 public:
  explicit SecretSealer(ArraySecret array_secret) : array_secret_(std::move(array_secret)) {}

  // Converts the stored form to the open form.
  Status open_secrets(wire::ArrayConfig& config);
  // Brings sealed_secrets of the open form in line with its secret fields and its format level.
  // Without sealed_secrets, it generates a data key. At level 4 it also generates the saved
  // caches' key, once.
  Status seal_secrets(wire::ArrayConfig& config, RandomSource fill_random);

  void check_invariants() const;

 private:
  // Sets the members below from config.sealed_secrets().
  Status decrypt_secrets(const wire::ArrayConfig& config);
  Status create_data_key(wire::ArrayConfig& config, RandomSource fill_random) const;

  ArraySecret array_secret_;
  std::string data_key_;
  std::string ciphertext_;
  std::string plaintext_;
  bool are_keys_verified_ = false;  // Those in plaintext_ match their key check values.
};

// Serializes the stored form of a configuration whose secrets have not changed since seal_secrets.
std::string serialize_stored_config(wire::ArrayConfig config);

// Converts the stored form to an open form without the data key. The array gets the certificate of
// `access`, and each host that had a secret gets a random one, which locks it out.
void replace_lost_secrets(wire::ArrayConfig& config, const wire::AccessConfig& access);

}  // namespace dyad
