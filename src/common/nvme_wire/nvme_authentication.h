// The secrets and messages of NVMe's in-band authentication protocol, DH-HMAC-CHAP.
#pragma once

#include <string>

#include "common/base/status.h"
#include "common/nvme_wire/nvme.h"

namespace dyad::nvme {

constexpr FabricsType authentication_send{0x05};
constexpr FabricsType authentication_receive{0x06};
constexpr CommandStatus authentication_required{0x191};
constexpr uint32_t connect_requires_authentication = 1U << 17;  // AUTHREQ.ATR in Connect's result.
constexpr uint32_t dhchap_security_protocol = 0xE9010100;       // SECP, SPSP1 and SPSP0 in CDW10.

inline bool is_authentication_command(const Command& command) {
  return command.opcode == fabrics_opcode && (command.get_fabrics_type() == authentication_send ||
                                              command.get_fabrics_type() == authentication_receive);
}

enum class HashId : uint8_t { none, sha256, sha384, sha512 };

struct DhchapSecret {
  HashId transformation = HashId::none;  // The HMAC that binds `key` to its owner's NQN.
  std::string key;
};

// Parses the output of `nvme gen-dhchap-key`. An error never quotes `text`.
StatusOr<DhchapSecret> parse_dhchap_secret(std::string_view text);
// The inverse, for a key without a transformation.
std::string format_dhchap_secret(const std::string& key);

// AUTH_TYPE in the low byte, and AUTH_ID in the high byte.
enum class AuthMessage : uint16_t {
  negotiate = 0x0000,
  challenge = 0x0101,
  reply = 0x0201,
  success1 = 0x0301,
  success2 = 0x0401,
  failure2 = 0xF000,  // From the host.
  failure1 = 0xF100,
};

enum class AuthFailureCause : uint8_t {
  failed = 1,
  protocol_not_usable,
  concatenation_mismatch,
  hash_not_usable,
  group_not_usable,
  incorrect_payload,
  incorrect_message,
};

struct AuthHeader {
  AuthMessage type = AuthMessage::negotiate;
  uint16_t reserved = 0;
  uint16_t transaction_id = 0;
};

// `protocol_count` AuthProtocol entries follow it.
struct AuthNegotiate {
  AuthHeader header;
  uint8_t secure_channel = 0;
  uint8_t protocol_count = 1;
};

constexpr uint8_t dhchap_protocol_id = 1;
constexpr uint8_t null_group_id = 0;

struct AuthProtocol {
  uint8_t protocol_id = dhchap_protocol_id;
  uint8_t reserved = 0;
  uint8_t hash_count = 0;
  uint8_t group_count = 0;
  std::array<HashId, 30> hash_ids{};
  std::array<uint8_t, 30> group_ids{};
};

// The challenge follows it.
struct AuthChallenge {
  AuthHeader header;
  uint8_t hash_bytes = 0;
  uint8_t reserved = 0;
  HashId hash_id = HashId::none;
  uint8_t group_id = null_group_id;
  uint16_t public_key_bytes = 0;
  uint32_t sequence = 0;
};

// The host's response and its own challenge follow it.
struct AuthReply {
  AuthHeader header;
  uint8_t hash_bytes = 0;
  uint8_t reserved1 = 0;
  uint8_t has_challenge = 0;
  uint8_t reserved2 = 0;
  uint16_t public_key_bytes = 0;
  uint32_t sequence = 0;
};

// The controller's response follows it.
struct AuthSuccess {
  AuthHeader header;
  uint8_t hash_bytes = 0;
  uint8_t reserved1 = 0;
  uint8_t has_response = 0;
  Reserved<7> reserved2{};
};

struct AuthFailure {
  AuthHeader header;
  uint8_t reason = 1;
  AuthFailureCause cause = AuthFailureCause::failed;
};

static_assert(sizeof(AuthNegotiate) == 8 && sizeof(AuthProtocol) == 64 && sizeof(AuthFailure) == 8);
static_assert(sizeof(AuthChallenge) == 16 && sizeof(AuthReply) == 16 && sizeof(AuthSuccess) == 16);

}  // namespace dyad::nvme
