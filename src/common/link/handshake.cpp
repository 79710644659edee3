#include "common/link/handshake.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <algorithm>

#include "common/base/check.h"
#include "common/base/checksum.h"

namespace dyad {
namespace {

constexpr std::array hello_magic{'D', 'Y', 'A', 'D', 'L', 'I', 'N', 'K'};

// Firmware images are signed, so their link needs no checksums.
bool has_frame_checksums(LinkService service, uint16_t version) {
  return (service == LinkService::enclosure && version >= 2) ||
         (service == LinkService::mirror && version >= 3);
}

std::string_view get_service_name(LinkService service) {
  switch (service) {
    case LinkService::enclosure:
      return "enclosure";
    case LinkService::mirror:
      return "mirror";
    case LinkService::image:
      return "image";
  }
  return "unknown";
}

}  // namespace

Handshake::Handshake(Reactor& reactor, Stream& stream, const ChannelOptions& options,
                     bool is_connector)
    : stream_(stream),
      secret_(options.secret),
      keys_(secret_.get_values()),
      is_connector_(is_connector),
      watches_secret_(options.closes_after_rotation),
      own_hello_{.magic = hello_magic,
                 .boot_id = options.identity.boot_id,
                 .cache_id = options.identity.cache_id,
                 .session_id = options.identity.session_id,
                 .channel_index = options.identity.channel_index,
                 .versions = options.versions,
                 .service = options.service,
                 .slot_index = static_cast<uint8_t>(options.identity.slot)} {
  keys_.resize(is_connector ? 1 : keys_.size());
  reactor.fill_random(own_hello_.nonce);
  stream_.write(view_struct(own_hello_));
}

StatusOr<bool> Handshake::receive(Bytes& input) {
  if (!peer_hello_) {
    const std::string_view magic = view_text(view_struct(hello_magic));
    if (!magic.starts_with(view_text(input).substr(0, magic.size()))) {
      return make_input_error("the peer does not use the Dyad link protocol");
    }
    peer_hello_ = take_struct<Hello>(input);
    if (!peer_hello_) {
      return false;
    }
    if (is_connector_) {
      stream_.write(view_struct(compute_proof(keys_.front(), is_connector_)));
    }
  }

  const std::optional<Proof> peer_proof = take_struct<Proof>(input);
  if (!peer_proof) {
    return false;
  }
  RETURN_IF_ERROR(verify_proof(*peer_proof));
  RETURN_IF_ERROR(validate_peer_hello());
  return true;
}

LinkIdentity Handshake::get_peer() const {
  return {.slot = to_slot(peer_hello_->slot_index),
          .channel_index = peer_hello_->channel_index,
          .boot_id = peer_hello_->boot_id,
          .cache_id = peer_hello_->cache_id,
          .session_id = peer_hello_->session_id};
}

uint16_t Handshake::get_version() const {
  return std::min(own_hello_.versions.max, peer_hello_->versions.max);
}

std::optional<uint32_t> Handshake::get_checksum_seed() const {
  if (!has_frame_checksums(own_hello_.service, get_version())) {
    return std::nullopt;
  }
  return compute_crc32c(own_hello_.nonce) ^ compute_crc32c(peer_hello_->nonce);
}

Status Handshake::verify_proof(const Proof& peer_proof) {
  const auto key = std::ranges::find_if(keys_, [&](const std::string& candidate) {
    const Proof expected_proof = compute_proof(candidate, !is_connector_);
    return CRYPTO_memcmp(peer_proof.data(), expected_proof.data(), sizeof(Proof)) == 0;
  });
  const bool is_authentic = key != keys_.end();
  if (is_authentic && watches_secret_) {
    secret_watch_ = secret_.watch_value(*key);
  }
  if (!is_connector_) {
    stream_.write(view_struct(is_authentic ? compute_proof(*key, is_connector_) : Proof()));
  } else if (!is_authentic) {
    secret_.demote_value(keys_.front());
  }
  return is_authentic
             ? Status()
             : make_error(StatusCode::kUnauthenticated, "the peer has a different array secret");
}

Handshake::Proof Handshake::compute_proof(const std::string& key, bool is_for_connector) const {
  std::string transcript = is_for_connector ? "C" : "A";
  transcript += view_text(view_struct(is_connector_ ? own_hello_ : *peer_hello_));
  transcript += view_text(view_struct(is_connector_ ? *peer_hello_ : own_hello_));
  Proof proof;
  CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
             reinterpret_cast<const uint8_t*>(transcript.data()), transcript.size(), proof.data(),
             nullptr) != nullptr);
  return proof;
}

Status Handshake::validate_peer_hello() const {
  if (peer_hello_->service != own_hello_.service) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the peer uses the {} service, expected the {} service",
                      get_service_name(peer_hello_->service), get_service_name(own_hello_.service));
  }
  if (peer_hello_->slot_index >= all_slots.size()) {
    return make_input_error("the peer's slot_index={} is invalid", peer_hello_->slot_index);
  }
  const VersionRange own = own_hello_.versions;
  const VersionRange peer = peer_hello_->versions;
  if (!own.contains(get_version()) || !peer.contains(get_version())) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "no common {} protocol version: this end supports {} to {}, the peer {} to {}",
        get_service_name(own_hello_.service), own.min, own.max, peer.min, peer.max);
  }
  return {};
}

}  // namespace dyad
