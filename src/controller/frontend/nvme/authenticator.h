// The controller's side of DH-HMAC-CHAP for one queue, with the NULL Diffie-Hellman group:
//
//   host:        Negotiate             Reply             Success2 (if the host sent a challenge)
//   controller:             Challenge         Success1
//
// A host may repeat the transaction. A failure is final, so a connection gets one guess.
#pragma once

#include "common/base/callback.h"
#include "common/nvme_wire/nvme_authentication.h"

namespace dyad::nvme {

struct Credentials {
  std::string_view host_nqn;
  std::string_view subsystem_nqn;
  std::string_view host_secret;
  std::string_view controller_secret;  // Empty if the host cannot authenticate the array.
};

enum class Prover : uint8_t { host, controller };

struct ResponseInput {
  HashId hash_id = HashId::sha256;
  std::string challenge;
  uint32_t sequence = 0;
  uint16_t transaction_id = 0;
};

// Fails if `prover` has no valid secret.
StatusOr<std::string> compute_response(const Credentials& credentials, Prover prover,
                                       const ResponseInput& input);

class Authenticator {
 public:
  explicit Authenticator(Callback<void(MutableBytes)> fill_random)
      : fill_random_(std::move(fill_random)) {}

  // Returns whether any transaction has succeeded.
  bool is_authenticated() const { return is_authenticated_; }
  // Returns whether no transaction is under way, and none has failed.
  bool is_idle() const {
    return expected_type_ == AuthMessage::negotiate && output_.empty() && failure_.empty();
  }
  // Returns the cause of the failure, or an empty text.
  std::string_view get_failure() const { return failure_; }

  void receive_message(Bytes message, const Credentials& credentials);
  // Returns the message for the host, or an empty string if none is due.
  std::string take_message() { return std::exchange(output_, {}); }

 private:
  void receive_negotiate(Bytes message);
  void send_challenge(HashId hash_id);
  void receive_reply(Bytes message, const Credentials& credentials);
  void finish_transaction();
  // `description` must be a literal.
  void fail_transaction(AuthFailureCause cause, std::string_view description);

  template <WireStruct Message>
  void set_output(AuthMessage type, Message message, std::string_view payload = {}) {
    message.header = {.type = type, .transaction_id = sent_.transaction_id};
    output_.assign(view_text(view_struct(message))).append(payload);
  }

  Callback<void(MutableBytes)> fill_random_;
  AuthMessage expected_type_ = AuthMessage::negotiate;
  ResponseInput sent_;
  std::string output_;
  std::string_view failure_;
  bool is_authenticated_ = false;
};

}  // namespace dyad::nvme
