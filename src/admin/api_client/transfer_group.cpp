#include "admin/api_client/transfer_group.h"

#include <absl/strings/numbers.h>
#include <curl/curl.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <cstring>

#include "common/base/check.h"
#include "common/base/network_namespace.h"
#include "common/config/certificates.h"
#include "common/protocol/management.h"

namespace dyad::api {
namespace {

constexpr size_t max_reply_bytes = 64 * mib;
constexpr long transfer_buffer_bytes = 256 * kib;

// The stored configuration has such a certificate in place of the sealed one. Unlike any other of
// an array, it names no management address.
bool is_placeholder_certificate(X509* certificate) {
  const std::unique_ptr<GENERAL_NAMES, decltype(&GENERAL_NAMES_free)> names(
      static_cast<GENERAL_NAMES*>(
          X509_get_ext_d2i(certificate, NID_subject_alt_name, nullptr, nullptr)),
      GENERAL_NAMES_free);
  return is_built_in_certificate(certificate) && sk_GENERAL_NAME_num(names.get()) == 1;
}

}  // namespace

class TransferGroup::Transfer {
 public:
  Transfer(CURLM* multi_handle, const HttpRequest& request, Duration timeout)
      : multi_handle_(multi_handle),
        slot_(request.slot),
        endpoint_(request.endpoint),
        network_namespace_(request.network_namespace),
        trusted_certificates_(
            parse_certificates(request.certificate_pem).value_or(CertificateChain())) {
    CHECK(handle_ != nullptr);
    for (const std::string& line : request.header_lines) {
      headers_ = curl_slist_append(headers_, line.c_str());
    }
    set_url(request.path);
    set_option(CURLOPT_CUSTOMREQUEST, request.method.c_str());
    set_option(CURLOPT_HTTPHEADER, headers_);
    if (request.method != "GET") {
      set_option(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
      set_option(CURLOPT_POSTFIELDS, request.body.empty() ? "" : request.body.data());
    }
    pin_certificate(request.certificate_pem);
    set_option(CURLOPT_PROXY, "");  // Ignores the environment's https_proxy.
    set_option(CURLOPT_TIMEOUT_MS, std::max(timeout / 1ms, 1L));
    set_option(CURLOPT_NOSIGNAL, 1L);
    set_option(CURLOPT_BUFFERSIZE, transfer_buffer_bytes);
    set_option(CURLOPT_UPLOAD_BUFFERSIZE, transfer_buffer_bytes);
    set_option(CURLOPT_WRITEFUNCTION, append_reply_data);
    set_option(CURLOPT_WRITEDATA, this);
    set_option(CURLOPT_OPENSOCKETFUNCTION, open_socket);
    set_option(CURLOPT_OPENSOCKETDATA, this);
    set_option(CURLOPT_PRIVATE, this);
    CHECK(curl_multi_add_handle(multi_handle_, handle_) == CURLM_OK);
  }
  Transfer(const Transfer&) = delete;
  Transfer& operator=(const Transfer&) = delete;

  ~Transfer() {
    curl_multi_remove_handle(multi_handle_, handle_);
    curl_easy_cleanup(handle_);
    curl_slist_free_all(headers_);
    curl_slist_free_all(redirection_);
  }

  StatusOr<HttpReply> take_result(CURLcode code) {
    if (code != CURLE_OK) {
      const Status cause = describe_error(code);
      return make_error(cause.code(), "controller {} at {}: {}", to_string(slot_),
                        to_string(endpoint_), get_message(cause));
    }
    HttpReply reply{.slot = slot_,
                    .http_status = get_number(CURLINFO_RESPONSE_CODE),
                    .body = std::move(reply_body_)};
    curl_header* header = nullptr;
    uint64_t generation = 0;
    if (curl_easy_header(handle_, generation_header, 0, CURLH_HEADER, -1, &header) == CURLHE_OK &&
        absl::SimpleAtoi(header->value, &generation)) {
      reply.generation = generation;
    }
    return reply;
  }

 private:
  static size_t append_reply_data(char* data, size_t /*element_bytes*/, size_t byte_count,
                                  void* context) {
    auto& transfer = *static_cast<Transfer*>(context);
    std::string& body = transfer.reply_body_;
    if (body.empty()) {
      curl_off_t declared_bytes = 0;
      curl_easy_getinfo(transfer.handle_, CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &declared_bytes);
      body.reserve(std::clamp<curl_off_t>(declared_bytes, 0, max_reply_bytes));
    }
    body.append(data, byte_count);
    return body.size() <= max_reply_bytes ? byte_count : 0;
  }

  static curl_socket_t open_socket(void* context, curlsocktype /*purpose*/,
                                   curl_sockaddr* address) {
    auto& transfer = *static_cast<Transfer*>(context);
    curl_socket_t descriptor = CURL_SOCKET_BAD;
    transfer.socket_status_ = run_in_network_namespace(transfer.network_namespace_, [&] {
      descriptor = ::socket(address->family, address->socktype | SOCK_CLOEXEC, address->protocol);
      return Status();
    });
    return descriptor;
  }

  // A certificate of the profile identifies the array at any address. One that only has an issuer
  // there must name the address, because that issuer certifies other servers too.
  static int verify_certificate(X509_STORE_CTX* store, void* context) {
    auto& transfer = *static_cast<Transfer*>(context);
    X509* presented = X509_STORE_CTX_get0_cert(store);
    // The certificate is unverified here, so this only selects an error message.
    transfer.has_placeholder_certificate_ = is_placeholder_certificate(presented);
    const auto is_presented = [&](const Certificate& trusted) {
      return X509_cmp(trusted.get(), presented) == 0;
    };
    if (std::ranges::none_of(transfer.trusted_certificates_, is_presented) &&
        X509_VERIFY_PARAM_set1_ip_asc(X509_STORE_CTX_get0_param(store),
                                      transfer.endpoint_.host.c_str()) != 1) {
      return 0;
    }
    return X509_verify_cert(store) == 1 ? 1 : 0;
  }

  // A profile that has the built-in certificate asks for it, and so is independent of imports.
  void set_url(const std::string& path) {
    std::string authority = to_string(endpoint_);
    if (std::ranges::any_of(trusted_certificates_, is_built_in_certificate, &Certificate::get)) {
      redirection_ = curl_slist_append(nullptr, ("::" + authority).c_str());
      set_option(CURLOPT_CONNECT_TO, redirection_);
      authority = built_in_server_name;
    }
    set_option(CURLOPT_URL, ("https://" + authority + path).c_str());
  }

  static CURLcode configure_tls(CURL* /*handle*/, void* tls_context, void* context) {
    SSL_CTX_set_cert_verify_callback(static_cast<SSL_CTX*>(tls_context), verify_certificate,
                                     context);
    return CURLE_OK;
  }

  template <typename T>
  void set_option(CURLoption option, T value) {
    CHECK(curl_easy_setopt(handle_, option, value) == CURLE_OK);
  }

  int64_t get_number(CURLINFO item) const {
    long value = 0;
    curl_easy_getinfo(handle_, item, &value);
    return value;
  }

  // The profile's certificates are the only trust anchors. verify_certificate checks the names.
  void pin_certificate(std::string_view certificate_pem) {
    curl_blob certificate{.data = const_cast<char*>(certificate_pem.data()),
                          .len = certificate_pem.size(),
                          .flags = CURL_BLOB_COPY};
    set_option(CURLOPT_CAINFO_BLOB, &certificate);
    set_option<const char*>(CURLOPT_CAINFO, nullptr);
    set_option<const char*>(CURLOPT_CAPATH, nullptr);
    set_option(CURLOPT_SSL_VERIFYHOST, 0L);
    set_option(CURLOPT_SSL_CTX_FUNCTION, configure_tls);
    set_option(CURLOPT_SSL_CTX_DATA, this);
  }

  Status describe_error(CURLcode code) const {
    if (!socket_status_.ok()) {
      return absl::UnavailableError(socket_status_.message());
    }
    if (code == CURLE_PEER_FAILED_VERIFICATION) {
      return absl::UnauthenticatedError(
          has_placeholder_certificate_
              ? "its firmware is too old for the array's format level, and cannot decrypt its "
                "certificate: start its partner, or reinstall its firmware as runbooks.md describes"
              : "its certificate is not the profile's certificate_file");
    }
    if (code == CURLE_SSL_CACERT_BADFILE) {
      return absl::UnauthenticatedError("the profile's certificate_file is not a PEM certificate");
    }
    const auto error_number = static_cast<int>(get_number(CURLINFO_OS_ERRNO));
    const bool was_sent = get_number(CURLINFO_REQUEST_SIZE) > 0;
    return {was_sent ? StatusCode::kUnknown : StatusCode::kUnavailable,
            error_number != 0 ? std::strerror(error_number) : curl_easy_strerror(code)};
  }

  CURLM* multi_handle_;
  CURL* handle_ = curl_easy_init();
  curl_slist* headers_ = nullptr;
  curl_slist* redirection_ = nullptr;
  Slot slot_;
  Endpoint endpoint_;
  std::string network_namespace_;
  CertificateChain trusted_certificates_;
  Status socket_status_;
  bool has_placeholder_certificate_ = false;
  std::string reply_body_;
};

TransferGroup::TransferGroup() {
  static const CURLcode initialization_result = curl_global_init(CURL_GLOBAL_DEFAULT);
  multi_handle_ = curl_multi_init();
  CHECK(initialization_result == CURLE_OK && multi_handle_ != nullptr);
}

TransferGroup::~TransferGroup() {
  transfers_.clear();
  curl_multi_cleanup(multi_handle_);
}

void TransferGroup::start_request(const HttpRequest& request, Duration timeout) {
  transfers_.push_back(std::make_unique<Transfer>(multi_handle_, request, timeout));
}

std::optional<StatusOr<HttpReply>> TransferGroup::wait_for_result(TimePoint deadline) {
  while (true) {
    int count = 0;
    if (const CURLMcode code = curl_multi_perform(multi_handle_, &count); code != CURLM_OK) {
      return make_error(StatusCode::kUnknown, "libcurl: {}", curl_multi_strerror(code));
    }
    if (const CURLMsg* message = curl_multi_info_read(multi_handle_, &count)) {
      Transfer* transfer = nullptr;
      curl_easy_getinfo(message->easy_handle, CURLINFO_PRIVATE, &transfer);
      return transfer->take_result(message->data.result);
    }
    const Duration timeout = std::min<Duration>(deadline - std::chrono::steady_clock::now(), 1s);
    if (timeout <= 0ns) {
      return std::nullopt;
    }
    curl_multi_poll(multi_handle_, nullptr, 0, static_cast<int>(timeout / 1ms) + 1, nullptr);
  }
}

}  // namespace dyad::api
