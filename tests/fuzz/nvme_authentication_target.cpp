#include "common/base/check.h"
#include "controller/frontend/nvme/authenticator.h"
#include "fuzz/targets.h"

namespace dyad::fuzz {

bool fuzz_nvme_authentication(Input& input) {
  const std::string host_secret =
      input.mutate_message("DHHC-1:01:AQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQHMnzFi:");
  const nvme::Credentials credentials{
      .host_nqn = "nqn.host",
      .subsystem_nqn = "nqn.array",
      .host_secret = host_secret,
      .controller_secret = "DHHC-1:00:AgICAgICAgICAgICAgICAgICAgICAgICAgICAgICAgJvwX3v:"};
  nvme::Authenticator authenticator(
      [](MutableBytes output) { std::ranges::fill(output, std::byte{7}); });
  const auto exchange_messages = [&](const std::string& message) {
    authenticator.receive_message(view_bytes(message), credentials);
    return authenticator.take_message();
  };

  const nvme::AuthProtocol protocol{
      .hash_count = 1,
      .group_count = 1,
      .hash_ids = {static_cast<nvme::HashId>(1 + input.take_index(3))}};
  const std::string answer = exchange_messages(
      input.mutate_message(encode_message(nvme::AuthNegotiate(), encode_message(protocol))));
  Bytes payload = view_bytes(answer);
  const auto challenge = take_struct<nvme::AuthChallenge>(payload);
  CHECK(!authenticator.is_authenticated());
  if (!challenge) {
    CHECK(input.get_mutation_count() > 0);
    return false;
  }

  const uint16_t transaction_id = challenge->header.transaction_id;
  const auto response = compute_response(
      credentials, nvme::Prover::host,
      {challenge->hash_id, std::string(view_text(payload)), challenge->sequence, transaction_id});
  const std::string host_challenge(challenge->hash_bytes, 'c');
  const nvme::AuthReply header{
      .header = {.type = nvme::AuthMessage::reply, .transaction_id = transaction_id},
      .hash_bytes = challenge->hash_bytes,
      .has_challenge = static_cast<uint8_t>(input.take_index(2))};
  const std::string reply = input.mutate_message(
      encode_message(header, response.value_or(host_challenge) + host_challenge));
  exchange_messages(reply);
  if (!authenticator.is_authenticated()) {
    exchange_messages(input.mutate_message(encode_message(
        nvme::AuthHeader{.type = nvme::AuthMessage::success2, .transaction_id = transaction_id})));
  }
  CHECK(authenticator.is_authenticated() ? response.ok() && reply.find(*response) == sizeof(header)
                                         : input.get_mutation_count() > 0);
  return authenticator.is_authenticated();
}

}  // namespace dyad::fuzz
