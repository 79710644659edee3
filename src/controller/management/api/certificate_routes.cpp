#include <absl/time/clock.h>

#include <nlohmann/json.hpp>

#include "common/config/access_edits.h"
#include "common/config/certificates.h"
#include "common/config/credentials.h"
#include "controller/management/api/routes.h"

namespace dyad::api {
namespace {

Json describe_imported_certificate(const wire::AccessConfig& access) {
  const StatusOr<CertificateChain> chain = parse_certificates(access.imported_chain_pem());
  if (!chain.ok()) {
    return nullptr;
  }
  return {{"chain", access.imported_chain_pem()},
          {"subject", format_subject(chain->front())},
          {"expires", format_unix_time(access.imported_expiry_unix_time_ms())}};
}

StatusOr<Json> handle_get_certificate(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  const wire::AccessConfig& access = view.config->access();
  return Json{{"current", access.certificate_pem()},
              {"staged", access.next_certificate_pem()},
              {"imported", describe_imported_certificate(access)}};
}

StatusOr<Json> handle_stage_certificate(RequestContext& context, const std::string&) {
  RETURN_IF_ERROR(context.read_fields({}).status());
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  ASSIGN_OR_RETURN(const Credentials credentials,
                   generate_credentials(list_management_addresses(*view.config)));
  const auto stage_certificate = [next = credentials.access](wire::AccessConfig& access) {
    // Clients may already trust a certificate that was staged earlier.
    if (access.next_certificate_pem().empty()) {
      access.set_next_certificate_pem(next.certificate_pem());
      access.set_next_private_key_pem(next.private_key_pem());
    }
    return Status();
  };
  RETURN_IF_ERROR(context.update_access(stage_certificate));
  return handle_get_certificate(context, "");
}

Status commit_certificate(wire::AccessConfig& access) {
  if (access.next_certificate_pem().empty()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "no certificate is staged: run 'dyad certificate stage' first");
  }
  access.set_certificate_pem(std::exchange(*access.mutable_next_certificate_pem(), ""));
  access.set_private_key_pem(std::exchange(*access.mutable_next_private_key_pem(), ""));
  return {};
}

StatusOr<Json> handle_commit_certificate(RequestContext& context, const std::string&) {
  RETURN_IF_ERROR(context.read_fields({}).status());
  RETURN_IF_ERROR(context.update_access(commit_certificate));
  return handle_get_certificate(context, "");
}

// Returns an AccessConfig that has only the imported fields.
StatusOr<wire::AccessConfig> read_imported_certificate(RequestContext& context) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"chain", "secret_key"}));
  context.set_audit_fields("");  // The chain's text may include the key.
  ASSIGN_OR_RETURN(const std::string chain_text, fields.get_value<std::string>("chain"));
  ASSIGN_OR_RETURN(const std::string key_text, fields.get_value<std::string>("secret_key"));
  const StatusOr<CertificateChain> chain = parse_certificates(chain_text);
  RETURN_IF_ERROR(add_context("field 'chain'", chain.status()));
  const StatusOr<PrivateKey> key = parse_private_key(key_text);
  RETURN_IF_ERROR(add_context("field 'secret_key'", key.status()));
  context.set_audit_fields(" subject=" + format_subject(chain->front()));

  wire::AccessConfig imported;
  imported.set_imported_chain_pem(format_pem(*chain));
  imported.set_imported_private_key_pem(format_pem(*key));
  if (imported.imported_chain_pem().size() > max_chain_pem_bytes) {
    return make_input_error("the chain exceeds {} bytes", max_chain_pem_bytes);
  }
  RETURN_IF_ERROR(check_server_chain(*chain, *key, absl::Now()));
  RETURN_IF_ERROR(
      create_tls_context(imported.imported_chain_pem(), imported.imported_private_key_pem())
          .status());
  imported.set_imported_expiry_unix_time_ms(
      absl::ToUnixMillis(get_expiry_time(std::ranges::min(*chain, {}, get_expiry_time))));
  return imported;
}

StatusOr<Json> handle_import_certificate(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const wire::AccessConfig imported, read_imported_certificate(context));
  RETURN_IF_ERROR(context.update_access([imported](wire::AccessConfig& access) {
    access.MergeFrom(imported);
    return Status();
  }));
  return handle_get_certificate(context, "");
}

StatusOr<Json> handle_remove_certificate(RequestContext& context, const std::string&) {
  RETURN_IF_ERROR(context.read_fields({}).status());
  RETURN_IF_ERROR(context.update_access([](wire::AccessConfig& access) -> Status {
    if (access.imported_chain_pem().empty()) {
      return make_error(StatusCode::kNotFound, "the array has no imported certificate");
    }
    remove_imported_certificate(access);
    return {};
  }));
  return handle_get_certificate(context, "");
}

constexpr auto certificate_routes = std::to_array<Route>({
    {"GET", "/v1/certificate", handle_get_certificate},
    {"POST", "/v1/certificate/stage", handle_stage_certificate},
    {"POST", "/v1/certificate/commit", handle_commit_certificate},
    {"POST", "/v1/certificate/imported", handle_import_certificate},
    {"DELETE", "/v1/certificate/imported", handle_remove_certificate},
});

}  // namespace

std::span<const Route> get_certificate_routes() { return certificate_routes; }

}  // namespace dyad::api
