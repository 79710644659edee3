#include "common/io/cache_encryption.h"

#include <absl/functional/function_ref.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <thread>
#include <vector>

#include "common/base/check.h"
#include "common/base/checksum.h"
#include "common/base/cpu_affinity.h"

namespace dyad {
namespace {

using Magic = std::array<char, 8>;
using PublicKey = std::array<uint8_t, 32>;
using FileKey = std::array<uint8_t, 64>;
using KeyPair = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;

constexpr Magic public_key_magic{'D', 'Y', 'A', 'D', 'C', 'K', 'E', 'Y'};
constexpr Magic encrypted_file_magic{'D', 'Y', 'A', 'D', 'C', 'E', 'N', 'C'};
constexpr uint32_t encryption_version = 1;

constexpr size_t clear_page_bytes = 4 * kib;
constexpr size_t ciphertext_offset = encryption_header_bytes + clear_page_bytes;
constexpr size_t cipher_block_bytes = 16;
constexpr size_t data_unit_bytes = mib;  // The tweak is the unit's index.
constexpr unsigned max_cipher_thread_count = 8;

// It both begins an encrypted file and, without an ephemeral key, ends a cache's first page.
struct KeyRecord {
  Magic magic;
  PublicKey array_key;
  PublicKey ephemeral_key;
  std::array<uint8_t, 48> spare;
  uint32_t version;
  uint32_t checksum;
};
static_assert(sizeof(KeyRecord) == 128);
constexpr size_t public_key_offset = clear_page_bytes - sizeof(KeyRecord);

uint32_t compute_record_checksum(const KeyRecord& record) {
  return compute_crc32c(view_struct(record).first(offsetof(KeyRecord, checksum)));
}

KeyRecord finish_record(KeyRecord record) {
  record.version = encryption_version;
  record.checksum = compute_record_checksum(record);
  return record;
}

std::optional<KeyRecord> load_key_record(Bytes bytes, size_t offset, const Magic& magic) {
  bytes = bytes.subspan(std::min(offset, bytes.size()));
  const std::optional<KeyRecord> record = take_struct<KeyRecord>(bytes);
  const bool is_valid = record && record->magic == magic && record->version == encryption_version &&
                        record->checksum == compute_record_checksum(*record);
  return is_valid ? record : std::nullopt;
}

// Returns null unless the key has cache_private_key_bytes.
KeyPair load_key_pair(std::string_view private_key) {
  return {EVP_PKEY_new_raw_private_key(EVP_PKEY_X25519, nullptr,
                                       reinterpret_cast<const uint8_t*>(private_key.data()),
                                       private_key.size()),
          EVP_PKEY_free};
}

PublicKey get_public_key(const KeyPair& pair) {
  PublicKey key{};
  size_t key_bytes = key.size();
  CHECK(EVP_PKEY_get_raw_public_key(pair.get(), key.data(), &key_bytes) == 1);
  return key;
}

// Returns HMAC-SHA512(X25519(own_pair, peer_key), header).
StatusOr<FileKey> derive_file_key(const KeyPair& own_pair, const PublicKey& peer_key,
                                  const KeyRecord& header) {
  const KeyPair peer(
      EVP_PKEY_new_raw_public_key(EVP_PKEY_X25519, nullptr, peer_key.data(), peer_key.size()),
      EVP_PKEY_free);
  const std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)> context(
      EVP_PKEY_CTX_new(own_pair.get(), nullptr), EVP_PKEY_CTX_free);
  std::array<uint8_t, 32> shared_secret{};
  size_t secret_bytes = shared_secret.size();
  FileKey key{};
  if (!peer || !context || EVP_PKEY_derive_init(context.get()) != 1 ||
      EVP_PKEY_derive_set_peer(context.get(), peer.get()) != 1 ||
      EVP_PKEY_derive(context.get(), shared_secret.data(), &secret_bytes) != 1 ||
      HMAC(EVP_sha512(), shared_secret.data(), shared_secret.size(),
           reinterpret_cast<const uint8_t*>(&header), sizeof(header), key.data(),
           nullptr) == nullptr) {
    return make_error(StatusCode::kDataLoss, "the saved cache's public key is invalid");
  }
  return key;
}

// Transforms the data unit at `offset` of `input`, and returns that part of `output`. A last
// partial block, which only a truncated file has, is copied.
Bytes transform_unit(bool is_encryption, const FileKey& key, Bytes input, size_t offset,
                     MutableBytes output) {
  input = input.subspan(offset, std::min(data_unit_bytes, input.size() - offset));
  const size_t byte_count = round_down(input.size(), cipher_block_bytes);
  const std::array<uint64_t, 2> tweak{offset / data_unit_bytes, 0};
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(
      EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  int output_bytes = 0;
  CHECK(EVP_CipherInit_ex(context.get(), EVP_aes_256_xts(), nullptr, key.data(),
                          reinterpret_cast<const uint8_t*>(tweak.data()),
                          is_encryption ? 1 : 0) == 1);
  CHECK(byte_count == 0 ||
        EVP_CipherUpdate(context.get(), reinterpret_cast<uint8_t*>(output.data()), &output_bytes,
                         reinterpret_cast<const uint8_t*>(input.data()),
                         static_cast<int>(byte_count)) == 1);
  std::ranges::copy(input.subspan(byte_count), output.subspan(byte_count).begin());
  return output.first(input.size());
}

// Calls `process_unit` with the offset of each data unit and a buffer of its thread, until an
// error.
Status process_units_in_parallel(size_t total_bytes,
                                 absl::FunctionRef<Status(size_t, MutableBytes)> process_unit) {
  std::atomic<size_t> next_offset = 0;
  std::vector<Status> results(std::min(count_allowed_cpus(), max_cipher_thread_count));
  std::vector<std::jthread> threads;
  threads.reserve(results.size());
  for (Status& result : results) {
    threads.emplace_back([&] {
      std::vector<std::byte> buffer(data_unit_bytes);
      while (result.ok()) {
        const size_t offset = next_offset.fetch_add(data_unit_bytes);
        if (offset >= total_bytes) {
          return;
        }
        result = process_unit(offset, buffer);
      }
    });
  }
  threads.clear();
  const auto failure = std::ranges::find_if_not(results, &Status::ok);
  return failure != results.end() ? *failure : Status();
}

Status write_range(const FileDescriptor& file, const std::string& path, size_t offset, Bytes data) {
  while (!data.empty()) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(
        ::pwrite(file.get(), data.data(), data.size(), static_cast<off_t>(offset)));
    if (byte_count < 0) {
      return make_errno_error("cannot write " + path);
    }
    data = data.subspan(byte_count);
    offset += byte_count;
  }
  return {};
}

Status write_encrypted_cache(const FileDescriptor& file, const std::string& path, Bytes cache,
                             const PublicKey& array_key) {
  const KeyPair ephemeral_pair(EVP_PKEY_Q_keygen(nullptr, nullptr, "X25519"), EVP_PKEY_free);
  CHECK(ephemeral_pair != nullptr);
  const KeyRecord header = finish_record({.magic = encrypted_file_magic,
                                          .array_key = array_key,
                                          .ephemeral_key = get_public_key(ephemeral_pair)});
  ASSIGN_OR_RETURN(const FileKey key, derive_file_key(ephemeral_pair, array_key, header));
  std::string prefix(view_text(view_struct(header)));
  prefix.resize(encryption_header_bytes);
  prefix += view_text(cache.first(clear_page_bytes));
  RETURN_IF_ERROR(write_range(file, path, 0, view_bytes(prefix)));
  const Bytes plaintext = cache.subspan(clear_page_bytes);
  return process_units_in_parallel(plaintext.size(), [&](size_t offset, MutableBytes buffer) {
    return write_range(file, path, ciphertext_offset + offset,
                       transform_unit(/*is_encryption=*/true, key, plaintext, offset, buffer));
  });
}

}  // namespace

void set_cache_public_key(MutableBytes cache, std::string_view private_key) {
  if (cache.size() < clear_page_bytes) {
    return;
  }
  if (const KeyPair pair = load_key_pair(private_key)) {
    const KeyRecord record =
        finish_record({.magic = public_key_magic, .array_key = get_public_key(pair)});
    std::ranges::copy(view_struct(record), &cache[public_key_offset]);
  } else if (load_key_record(cache, public_key_offset, public_key_magic)) {
    std::ranges::fill(cache.subspan(public_key_offset, sizeof(KeyRecord)), std::byte{});
  }
}

bool is_encrypted_cache(Bytes file_contents) {
  return file_contents.size() >= ciphertext_offset &&
         take_struct<Magic>(file_contents) == encrypted_file_magic;
}

MutableBytes skip_encryption_header(MutableBytes file_contents) {
  return file_contents.subspan(is_encrypted_cache(file_contents) ? encryption_header_bytes : 0);
}

Status write_saved_cache(const FileDescriptor& file, const std::string& path, Bytes contents) {
  const std::optional<KeyRecord> record =
      load_key_record(contents, public_key_offset, public_key_magic);
  const size_t file_bytes = contents.size() + (record ? encryption_header_bytes : 0);
  if (::ftruncate(file.get(), static_cast<off_t>(file_bytes)) != 0) {
    return make_errno_error("cannot resize " + path);
  }
  return record ? write_encrypted_cache(file, path, contents, record->array_key)
                : write_range(file, path, 0, contents);
}

Status decrypt_cache(Bytes file_contents, std::string_view private_key, MutableBytes cache,
                     const std::stop_token& stop_token) {
  CHECK(is_encrypted_cache(file_contents));
  CHECK_EQ(cache.size() + encryption_header_bytes, file_contents.size());
  const std::optional<KeyRecord> header = load_key_record(file_contents, 0, encrypted_file_magic);
  if (!header) {
    return make_error(StatusCode::kDataLoss, "its encryption header is corrupt");
  }
  const KeyPair pair = load_key_pair(private_key);
  if (!pair || get_public_key(pair) != header->array_key) {
    return make_error(StatusCode::kDataLoss, "it is encrypted under a key that this array lacks");
  }
  ASSIGN_OR_RETURN(const FileKey key, derive_file_key(pair, header->ephemeral_key, *header));
  std::ranges::copy(file_contents.subspan(encryption_header_bytes, clear_page_bytes), cache.data());
  const Bytes ciphertext = file_contents.subspan(ciphertext_offset);
  return process_units_in_parallel(ciphertext.size(), [&](size_t offset, MutableBytes /*buffer*/) {
    transform_unit(/*is_encryption=*/false, key, ciphertext, offset,
                   cache.subspan(clear_page_bytes + offset));
    return stop_token.stop_requested() ? absl::CancelledError("the decryption was cancelled")
                                       : Status();
  });
}

}  // namespace dyad
