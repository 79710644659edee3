#include "controller/frontend/nvme/authenticator.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include "common/base/check.h"

namespace dyad::nvme {
namespace {

// Returns null if `hash_id` is not supported.
const EVP_MD* find_digest(HashId hash_id) {
  switch (hash_id) {
    case HashId::sha256:
      return EVP_sha256();
    case HashId::sha384:
      return EVP_sha384();
    case HashId::sha512:
      return EVP_sha512();
    default:
      return nullptr;
  }
}

std::string compute_hmac(HashId hash_id, std::string_view key, std::string_view message) {
  std::string output(EVP_MAX_MD_SIZE, '\0');
  unsigned int output_bytes = 0;
  CHECK(HMAC(find_digest(hash_id), key.data(), static_cast<int>(key.size()),
             reinterpret_cast<const unsigned char*>(message.data()), message.size(),
             reinterpret_cast<unsigned char*>(output.data()), &output_bytes) != nullptr);
  output.resize(output_bytes);
  return output;
}

}  // namespace

StatusOr<std::string> compute_response(const Credentials& credentials, Prover prover,
                                       const ResponseInput& input) {
  const bool is_host = prover == Prover::host;
  const std::string own_nqn(is_host ? credentials.host_nqn : credentials.subsystem_nqn);
  ASSIGN_OR_RETURN(
      DhchapSecret secret,
      parse_dhchap_secret(is_host ? credentials.host_secret : credentials.controller_secret));
  if (secret.transformation != HashId::none) {
    secret.key = compute_hmac(secret.transformation, secret.key, own_nqn + "NVMe-over-Fabrics");
  }
  std::string message = input.challenge;
  message += view_text(view_struct(input.sequence));
  message += view_text(view_struct(input.transaction_id));
  message += '\0';  // No secure channel.
  message += is_host ? "HostHost" : "Controller";
  message += own_nqn + '\0';
  message += is_host ? credentials.subsystem_nqn : credentials.host_nqn;
  return compute_hmac(input.hash_id, secret.key, message);
}

void Authenticator::receive_message(Bytes message, const Credentials& credentials) {
  if (!failure_.empty()) {
    return;
  }
  Bytes rest = message;
  const auto header = take_struct<AuthHeader>(rest);
  if (!header ||
      (header->type != AuthMessage::negotiate && header->transaction_id != sent_.transaction_id)) {
    fail_transaction(AuthFailureCause::incorrect_payload, "a message lacks the transaction's ID");
  } else if (header->type == AuthMessage::failure2) {
    fail_transaction(AuthFailureCause::failed,
                     "the host rejected the array's challenge or response");
  } else if (header->type != expected_type_ || !output_.empty()) {
    fail_transaction(AuthFailureCause::incorrect_message, "a message is out of sequence");
  } else if (header->type == AuthMessage::negotiate) {
    sent_.transaction_id = header->transaction_id;
    receive_negotiate(message);
  } else if (header->type == AuthMessage::reply) {
    receive_reply(message, credentials);
  } else {
    finish_transaction();
  }
}

void Authenticator::receive_negotiate(Bytes message) {
  const auto negotiate = take_struct<AuthNegotiate>(message);
  if (!negotiate || message.size() < negotiate->protocol_count * sizeof(AuthProtocol)) {
    fail_transaction(AuthFailureCause::incorrect_payload, "Negotiate is truncated");
    return;
  }
  AuthProtocol protocol{.protocol_id = 0};
  for (int index = 0;
       index < negotiate->protocol_count && protocol.protocol_id != dhchap_protocol_id; ++index) {
    protocol = take_struct<AuthProtocol>(message).value_or(protocol);
  }
  const auto hash_ids = std::span(protocol.hash_ids)
                            .first(std::min<size_t>(protocol.hash_count, protocol.hash_ids.size()));
  const auto group_ids =
      std::span(protocol.group_ids)
          .first(std::min<size_t>(protocol.group_count, protocol.group_ids.size()));
  const auto hash_id =
      std::ranges::find_if(hash_ids, [](HashId id) { return find_digest(id) != nullptr; });
  if (negotiate->secure_channel != 0) {
    fail_transaction(AuthFailureCause::concatenation_mismatch,
                     "the host asks for a secure channel");
  } else if (protocol.protocol_id != dhchap_protocol_id) {
    fail_transaction(AuthFailureCause::protocol_not_usable, "the host does not offer DH-HMAC-CHAP");
  } else if (hash_id == hash_ids.end()) {
    fail_transaction(AuthFailureCause::hash_not_usable, "the host offers no SHA-2 hash function");
  } else if (std::ranges::find(group_ids, null_group_id) == group_ids.end()) {
    fail_transaction(AuthFailureCause::group_not_usable, "the host does not offer the NULL group");
  } else {
    send_challenge(*hash_id);
  }
}

void Authenticator::send_challenge(HashId hash_id) {
  const auto hash_bytes = static_cast<uint8_t>(EVP_MD_get_size(find_digest(hash_id)));
  sent_.hash_id = hash_id;
  sent_.challenge.resize(hash_bytes);
  fill_random_(std::as_writable_bytes(std::span(sent_.challenge)));
  fill_random_(std::as_writable_bytes(std::span(&sent_.sequence, 1)));
  sent_.sequence = std::max(sent_.sequence, 1U);
  set_output(
      AuthMessage::challenge,
      AuthChallenge{.hash_bytes = hash_bytes, .hash_id = hash_id, .sequence = sent_.sequence},
      sent_.challenge);
  expected_type_ = AuthMessage::reply;
}

void Authenticator::receive_reply(Bytes message, const Credentials& credentials) {
  const size_t hash_bytes = sent_.challenge.size();
  const auto reply = take_struct<AuthReply>(message);
  if (!reply || reply->hash_bytes != hash_bytes || reply->has_challenge > 1 ||
      reply->public_key_bytes != 0 || message.size() < 2 * hash_bytes) {
    fail_transaction(AuthFailureCause::incorrect_payload, "Reply has an invalid field or length");
    return;
  }
  const auto expected_response = compute_response(credentials, Prover::host, sent_);
  if (!expected_response.ok() ||
      CRYPTO_memcmp(expected_response->data(), message.data(), hash_bytes) != 0) {
    fail_transaction(AuthFailureCause::failed, "the response does not match the host's secret");
    return;
  }
  const AuthSuccess success{.hash_bytes = reply->hash_bytes, .has_response = reply->has_challenge};
  if (reply->has_challenge == 0) {
    set_output(AuthMessage::success1, success);
    finish_transaction();
    return;
  }
  ResponseInput received = sent_;
  received.challenge = view_text(message.subspan(hash_bytes, hash_bytes));
  received.sequence = reply->sequence;
  const auto response = compute_response(credentials, Prover::controller, received);
  if (!response.ok()) {
    fail_transaction(AuthFailureCause::failed,
                     "the host sent a challenge, but no controller secret is set");
  } else if (received.challenge == sent_.challenge) {
    fail_transaction(AuthFailureCause::failed, "the host returned the array's own challenge");
  } else {
    set_output(AuthMessage::success1, success, *response);
    expected_type_ = AuthMessage::success2;
  }
}

void Authenticator::finish_transaction() {
  is_authenticated_ = true;
  expected_type_ = AuthMessage::negotiate;
}

void Authenticator::fail_transaction(AuthFailureCause cause, std::string_view description) {
  failure_ = description;
  set_output(AuthMessage::failure1, AuthFailure{.cause = cause});
}

}  // namespace dyad::nvme
