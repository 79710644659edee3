#include "controller/frontend/iscsi/parameters.h"

#include <algorithm>

#include "controller/frontend/iscsi/target_limits.h"

namespace dyad::iscsi {
namespace {

constexpr const char* rejected = "Reject";

struct FixedKey {
  std::string_view key;
  const char* answer;
};

// Each key's result function yields this answer for any offer.
constexpr auto fixed_keys = std::to_array<FixedKey>({
    {"DataPDUInOrder", "Yes"},
    {"DataSequenceInOrder", "Yes"},
    {"DefaultTime2Retain", "0"},
    {"ErrorRecoveryLevel", "0"},
    {"IFMarkInt", rejected},
    {"IFMarker", "No"},
    {"InitialR2T", "Yes"},
    {"MaxConnections", "1"},
    {"MaxOutstandingR2T", "1"},
    {"OFMarkInt", rejected},
    {"OFMarker", "No"},
    {"TaskReporting", "RFC3720"},
});

std::string negotiate_digest(const std::string& offer, bool& has_digest) {
  for (const std::string& choice : split_list(offer)) {
    if (choice == "CRC32C" || choice == "None") {
      has_digest = choice == "CRC32C";
      return choice;
    }
  }
  return rejected;
}

std::string negotiate_length(const std::string& offer, uint32_t limit, uint32_t& result) {
  const uint32_t length = parse_number(offer).value_or(0);
  if (length < 512 || length >= 1U << 24) {
    return rejected;
  }
  result = std::min(length, limit);
  return std::to_string(result);
}

// Returns an empty string for a declaration, which gets no answer.
std::string select_answer(const std::string& key, const std::string& offer,
                          SessionParameters& parameters) {
  if (key == "HeaderDigest") {
    return negotiate_digest(offer, parameters.digests.header);
  }
  if (key == "DataDigest") {
    return negotiate_digest(offer, parameters.digests.data);
  }
  if (key == "MaxBurstLength") {
    return negotiate_length(offer, max_transfer_bytes, parameters.max_burst_bytes);
  }
  if (key == "FirstBurstLength") {
    uint32_t first_burst_bytes = 0;  // Only the initiator applies it.
    return negotiate_length(offer, max_first_burst_bytes, first_burst_bytes);
  }
  if (key == "MaxRecvDataSegmentLength") {
    // An invalid value is ignored: a rejection would repeat the key of the target's declaration.
    negotiate_length(offer, max_transfer_bytes, parameters.max_send_segment_bytes);
    return "";
  }
  if (key == "ImmediateData") {
    return offer == "Yes" || offer == "No" ? offer : rejected;
  }
  if (key == "DefaultTime2Wait") {
    // The RFC's result function is Maximum, but open-iscsi adopts a lower answer.
    const std::string answer = parameters.skips_relogin_delay ? "0" : offer;
    return parse_number(offer).value_or(UINT32_MAX) <= 3600 ? answer : rejected;
  }
  const auto fixed = std::ranges::find(fixed_keys, key, &FixedKey::key);
  return fixed != fixed_keys.end() ? fixed->answer : "NotUnderstood";
}

}  // namespace

void negotiate_key(const std::string& key, const std::string& value, SessionParameters& parameters,
                   std::string& reply) {
  if (const std::string answer = select_answer(key, value, parameters); !answer.empty()) {
    append_key(reply, key, answer);
  }
}

}  // namespace dyad::iscsi
