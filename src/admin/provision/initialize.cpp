#include "admin/provision/initialize.h"

#include "admin/provision/enclosure_session.h"
#include "common/config/array_config.h"
#include "common/config/credentials.h"
#include "common/config/secret_sealer.h"

namespace dyad {
namespace {

bool is_permanent_error(const Status& status) {
  return absl::IsAlreadyExists(status) || absl::IsInvalidArgument(status) ||
         absl::IsUnauthenticated(status);
}

Status attempt_initialization(EnclosureSession& session, const std::string& secret,
                              const wire::ArrayConfig& config) {
  ASSIGN_OR_RETURN(const ReservationTable table, session.read_table());
  if (table.generation != 0) {
    // The array's random UUID identifies the caller's own transaction, whose reply was lost.
    const StatusOr<wire::ArrayConfig> stored_config = decode_array_config(table);
    return stored_config.ok() && stored_config->uuid() == config.uuid()
               ? Status()
               : make_error(StatusCode::kAlreadyExists, "the enclosure already holds an array");
  }
  RETURN_IF_ERROR(validate_array_config(config, table.drive_bytes));
  wire::ArrayConfig sealed_config = config;
  RETURN_IF_ERROR(SecretSealer(secret).seal_secrets(sealed_config, fill_secure_random));
  return session.commit_transaction(build_initial_transaction(sealed_config));
}

}  // namespace

Status initialize_array(const Endpoint& enclosure, const std::string& secret,
                        const wire::ArrayConfig& config, Duration timeout) {
  ASSIGN_OR_RETURN(EnclosureSession session, EnclosureSession::open(enclosure, secret));
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  // The client's reconnect delay paces the attempts, and its reply timeout ends each one.
  Status status;
  do {
    status = attempt_initialization(session, secret, config);
  } while (!status.ok() && !is_permanent_error(status) &&
           std::chrono::steady_clock::now() < deadline);
  return status;
}

}  // namespace dyad
