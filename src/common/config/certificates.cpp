#include "common/config/certificates.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <openssl/pem.h>
#include <openssl/pkcs12.h>
#include <openssl/x509v3.h>

#include <algorithm>

namespace dyad {
namespace {

// RSA with 2048 bits, and OpenSSL's security level 2.
constexpr int min_security_bits = 112;

struct PemBlock {
  std::string label;
  std::string base64_text;
};

// OpenSSL's reader skips a block that does not begin its line, as after a byte order mark, an
// indentation, or the concatenation of files without a final line end.
std::vector<PemBlock> find_pem_blocks(std::string_view contents) {
  constexpr std::string_view begin_marker = "-----BEGIN ";
  constexpr std::string_view dashes = "-----";
  std::string text(contents);
  std::erase(text, '\0');  // Reduces UTF-16 to ASCII.
  std::vector<PemBlock> blocks;
  for (size_t start = text.find(begin_marker); start != std::string::npos;) {
    start += begin_marker.size();
    const size_t label_end = std::min(text.find(dashes, start), text.size());
    const size_t body_start = std::min(label_end + dashes.size(), text.size());
    const size_t body_end = text.find(dashes, body_start);
    blocks.push_back({.label = text.substr(start, label_end - start)});
    if (body_end != std::string::npos) {
      blocks.back().base64_text = text.substr(body_start, body_end - body_start);
    }
    start = text.find(begin_marker, body_end);
  }
  return blocks;
}

// Returns an empty string if the block is damaged.
std::string decode_pem_block(PemBlock block) {
  std::erase_if(block.base64_text, absl::ascii_isspace);
  std::string der;
  return absl::Base64Unescape(block.base64_text, &der) ? der : "";
}

template <auto Decode, auto Free>
auto decode_der(std::string_view der) {
  const auto* cursor = reinterpret_cast<const unsigned char*>(der.data());
  return std::shared_ptr<std::remove_pointer_t<decltype(Decode(nullptr, &cursor, 0))>>(
      Decode(nullptr, &cursor, std::ssize(der)), Free);
}

// Returns false if `der` is neither a certificate nor a PKCS #7 list of them.
bool append_certificates(std::string_view der, CertificateChain& chain) {
  if (const Certificate certificate = decode_der<d2i_X509, X509_free>(der)) {
    chain.push_back(certificate);
    return true;
  }
  const auto bundle = decode_der<d2i_PKCS7, PKCS7_free>(der);
  if (!bundle || !PKCS7_type_is_signed(bundle) || bundle->d.sign == nullptr) {
    return false;
  }
  for (int index = 0; index < sk_X509_num(bundle->d.sign->cert); ++index) {
    chain.emplace_back(bundle, sk_X509_value(bundle->d.sign->cert, index));
  }
  return true;
}

Status make_missing_object_error(std::string_view kind, std::string_view contents) {
  if (decode_der<d2i_PKCS12, PKCS12_free>(contents)) {
    return make_input_error("it is a PKCS #12 file: convert it with 'openssl pkcs12 -noenc'");
  }
  const std::vector<PemBlock> blocks = find_pem_blocks(contents);
  return blocks.empty() ? make_input_error("it has no {} in PEM or DER", kind)
                        : make_input_error("it has no {}, but a PEM block of type '{:.40}'", kind,
                                           absl::CHexEscape(blocks.front().label));
}

template <typename Writer>
std::string capture_output(Writer write_output) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> buffer(BIO_new(BIO_s_mem()), BIO_free);
  write_output(buffer.get());
  std::string text(BIO_ctrl_pending(buffer.get()), '\0');
  BIO_read(buffer.get(), text.data(), static_cast<int>(text.size()));
  return text;
}

absl::Time convert_time(const ASN1_TIME* time) {
  tm fields{};
  return ASN1_TIME_to_tm(time, &fields) == 1 ? absl::FromTM(fields, absl::UTCTimeZone())
                                             : absl::UnixEpoch();
}

Status check_validity_period(const Certificate& certificate, absl::Time now) {
  const absl::Time start_time = convert_time(X509_get0_notBefore(certificate.get()));
  const absl::Time expiry_time = get_expiry_time(certificate);
  if (now >= start_time && now <= expiry_time) {
    return {};
  }
  return make_input_error("the certificate '{}' {} {}", format_subject(certificate),
                          now > expiry_time ? "expired at" : "is not valid before",
                          absl::FormatTime("%FT%TZ", now > expiry_time ? expiry_time : start_time,
                                           absl::UTCTimeZone()));
}

Status check_key_matches(const CertificateChain& chain, const PrivateKey& key) {
  const auto match = std::ranges::find_if(chain, [&](const Certificate& certificate) {
    return X509_check_private_key(certificate.get(), key.get()) == 1;
  });
  if (match == chain.end()) {
    return make_input_error("the private key does not match the certificate '{}'",
                            format_subject(chain.front()));
  }
  if (match != chain.begin()) {
    return make_input_error(
        "the chain is in the wrong order: the key's certificate '{}' must come first, and then "
        "each issuer",
        format_subject(*match));
  }
  return {};
}

}  // namespace

StatusOr<CertificateChain> parse_certificates(std::string_view contents) {
  CertificateChain chain;
  for (const PemBlock& block : find_pem_blocks(contents)) {
    if ((block.label.ends_with("CERTIFICATE") || block.label == "PKCS7") &&
        !append_certificates(decode_pem_block(block), chain)) {
      return make_input_error("its certificate number {} is damaged or truncated",
                              chain.size() + 1);
    }
  }
  if (chain.empty()) {
    append_certificates(contents, chain);
  }
  if (chain.empty()) {
    return make_missing_object_error("certificate", contents);
  }
  return chain;
}

StatusOr<PrivateKey> parse_private_key(std::string_view contents) {
  const std::vector<PemBlock> blocks = find_pem_blocks(contents);
  const auto block = std::ranges::find_if(
      blocks, [](const PemBlock& candidate) { return candidate.label.ends_with("PRIVATE KEY"); });
  const bool is_pem = block != blocks.end();
  const std::string der = is_pem ? decode_pem_block(*block) : std::string(contents);
  if (decode_der<d2i_X509_SIG, X509_SIG_free>(der) ||
      (is_pem && absl::StrContains(block->base64_text, "Proc-Type:"))) {
    return make_input_error("its private key is encrypted: decrypt it with 'openssl pkey'");
  }
  if (PrivateKey key = decode_der<d2i_AutoPrivateKey, EVP_PKEY_free>(der)) {
    return key;
  }
  return is_pem
             ? make_input_error("its private key is damaged, or not in PKCS #1, PKCS #8 or SEC 1")
             : make_missing_object_error("private key", contents);
}

std::string format_pem(const CertificateChain& chain) {
  return capture_output([&](BIO* output) {
    for (const Certificate& certificate : chain) {
      PEM_write_bio_X509(output, certificate.get());
    }
  });
}

std::string format_pem(const PrivateKey& key) {
  return capture_output([&](BIO* output) {
    PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

std::string format_subject(const Certificate& certificate) {
  return capture_output([&](BIO* output) {
    X509_NAME_print_ex(output, X509_get_subject_name(certificate.get()), 0, XN_FLAG_RFC2253);
  });
}

absl::Time get_expiry_time(const Certificate& certificate) {
  return convert_time(X509_get0_notAfter(certificate.get()));
}

bool is_built_in_certificate(X509* certificate) {
  std::array<char, 64> subject{};
  X509_NAME_oneline(X509_get_subject_name(certificate), subject.data(), subject.size());
  return std::string_view(subject.data()).starts_with("/CN=Dyad array") &&
         X509_self_signed(certificate, /*verify_signature=*/0) == 1;
}

Status check_server_chain(const CertificateChain& chain, const PrivateKey& key, absl::Time now) {
  RETURN_IF_ERROR(check_key_matches(chain, key));
  for (size_t index = 0; index < chain.size(); ++index) {
    RETURN_IF_ERROR(check_validity_period(chain[index], now));
    if (index > 0 &&
        (X509_check_issued(chain[index].get(), chain[index - 1].get()) != X509_V_OK ||
         X509_verify(chain[index - 1].get(), X509_get0_pubkey(chain[index].get())) != 1)) {
      return make_input_error(
          "the chain is in the wrong order or lacks a certificate: '{}' has not issued '{}'",
          format_subject(chain[index]), format_subject(chain[index - 1]));
    }
  }
  if (X509_check_purpose(chain.front().get(), X509_PURPOSE_SSL_SERVER, 0) != 1) {
    return make_input_error("the key usage of the certificate '{}' excludes a TLS server",
                            format_subject(chain.front()));
  }
  if (EVP_PKEY_get_security_bits(key.get()) < min_security_bits) {
    return make_input_error("the key has only {} bits: expected RSA with 2048 or EC with 256",
                            EVP_PKEY_get_bits(key.get()));
  }
  return {};
}

}  // namespace dyad
