#include "controller/frontend/iscsi/authenticator.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <algorithm>

namespace dyad::iscsi {
namespace {

struct ChapAlgorithm {
  std::string_view number;
  const char* digest_name;
  size_t digest_bytes;
};

constexpr auto chap_algorithms = std::to_array<ChapAlgorithm>(
    {{"5", "MD5", 16}, {"6", "SHA1", 20}, {"7", "SHA256", 32}, {"8", "SHA3-256", 32}});

}  // namespace

Authenticator::Authenticator(Reactor& reactor, const CatalogHost& host)
    : reactor_(reactor),
      host_credentials_(host.chap),
      array_credentials_(host.mutual_chap),
      step_(host.chap.secret.empty() ? Step::done : Step::method) {}

Status Authenticator::handle_keys(TextKeys& keys, std::string& reply) {
  if (const auto methods = take_key(keys, "AuthMethod")) {
    RETURN_IF_ERROR(select_method(*methods, reply));
  }
  if (step_ == Step::algorithm && keys.contains("CHAP_A")) {
    RETURN_IF_ERROR(send_challenge(*take_key(keys, "CHAP_A"), reply));
    step_ = Step::response;
  } else if (step_ == Step::response) {
    RETURN_IF_ERROR(verify_response(keys));
    RETURN_IF_ERROR(answer_challenge(keys, reply));
    step_ = Step::done;
  }
  return {};
}

Status Authenticator::select_method(const std::string& methods, std::string& reply) {
  const std::string_view method = host_credentials_.secret.empty() ? "None" : "CHAP";
  if (std::ranges::count(split_list(methods), method) == 0) {
    return make_input_error("AuthMethod={} does not include {}", quote_text(methods), method);
  }
  append_key(reply, "AuthMethod", method);
  step_ = std::max(step_, Step::algorithm);
  return {};
}

Status Authenticator::send_challenge(const std::string& algorithms, std::string& reply) {
  for (const std::string& number : split_list(algorithms)) {
    const auto algorithm = std::ranges::find(chap_algorithms, number, &ChapAlgorithm::number);
    if (algorithm != chap_algorithms.end()) {
      digest_name_ = algorithm->digest_name;
      identifier_ = static_cast<uint8_t>(reactor_.generate_id());
      challenge_.resize(algorithm->digest_bytes);
      reactor_.fill_random(std::as_writable_bytes(std::span(challenge_)));
      append_key(reply, "CHAP_A", number);
      append_key(reply, "CHAP_I", std::to_string(identifier_));
      append_key(reply, "CHAP_C", format_binary(challenge_));
      return {};
    }
  }
  return make_input_error("CHAP_A={} includes none of 5, 6, 7 and 8", quote_text(algorithms));
}

Status Authenticator::verify_response(TextKeys& keys) const {
  const std::string user = take_key(keys, "CHAP_N").value_or("");
  const std::string response = parse_binary(take_key(keys, "CHAP_R").value_or("")).value_or("");
  ASSIGN_OR_RETURN(const std::string expected,
                   compute_response(identifier_, host_credentials_.secret, challenge_));
  if (user != host_credentials_.user || response.size() != expected.size() ||
      CRYPTO_memcmp(response.data(), expected.data(), expected.size()) != 0) {
    return make_input_error("wrong CHAP user or secret");
  }
  return {};
}

Status Authenticator::answer_challenge(TextKeys& keys, std::string& reply) const {
  if (!keys.contains("CHAP_I") && !keys.contains("CHAP_C")) {
    return {};
  }
  const auto identifier = parse_number(take_key(keys, "CHAP_I").value_or(""));
  const auto challenge = parse_binary(take_key(keys, "CHAP_C").value_or(""));
  if (array_credentials_.secret.empty()) {
    return make_input_error("the host asks for mutual CHAP, but has no mutual secret on the array");
  }
  if (!identifier || *identifier > UINT8_MAX || !challenge || *challenge == challenge_) {
    return make_input_error("CHAP_I or CHAP_C is invalid, or CHAP_C repeats the array's challenge");
  }
  ASSIGN_OR_RETURN(
      const std::string response,
      compute_response(static_cast<uint8_t>(*identifier), array_credentials_.secret, *challenge));
  append_key(reply, "CHAP_N", array_credentials_.user);
  append_key(reply, "CHAP_R", format_binary(response));
  return {};
}

StatusOr<std::string> Authenticator::compute_response(uint8_t identifier, const std::string& secret,
                                                      const std::string& challenge) const {
  const std::string message = static_cast<char>(identifier) + secret + challenge;
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  size_t digest_bytes = 0;
  if (EVP_Q_digest(nullptr, digest_name_, nullptr, message.data(), message.size(), digest.data(),
                   &digest_bytes) != 1) {
    return make_error(StatusCode::kUnimplemented, "OpenSSL does not provide {}", digest_name_);
  }
  return std::string(view_text(view_struct(digest).first(digest_bytes)));
}

}  // namespace dyad::iscsi
