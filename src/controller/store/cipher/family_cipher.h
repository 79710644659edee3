// Encrypts one family's data for the drives, with AES-256-XTS.
//
// A data unit is a page, or the sectors of a journaled record within one page. Its tweak is the
// index of its first sector in the volume, so a block's ciphertext does not depend on its address,
// and collection, scrub and rebuild need no key.
#pragma once

#include <memory>

#include "controller/store/format/partition_assignment.h"

struct evp_cipher_ctx_st;

namespace dyad {

class FamilyCipher {
 public:
  // The two halves of `key` must differ.
  explicit FamilyCipher(const FamilyKey& key);

  // Each transforms one data unit. The output may be the input.
  void encrypt(uint64_t volume_offset_bytes, Bytes plaintext, MutableBytes ciphertext);
  void decrypt(uint64_t volume_offset_bytes, Bytes ciphertext, MutableBytes plaintext);
  // Encrypts or decrypts RecordDescriptor::argument, which can be a host's pattern or its data's
  // checksum. It is too short for XTS, so the record's identity selects a keystream.
  uint32_t transform_argument(VolumeId volume_id, Epoch epoch, Lsn lsn, uint32_t argument);

 private:
  using Context = std::unique_ptr<evp_cipher_ctx_st, void (*)(evp_cipher_ctx_st*)>;

  static Context create_context(const FamilyKey& key, bool is_encryption);

  Context encryption_;
  Context decryption_;
};

}  // namespace dyad
