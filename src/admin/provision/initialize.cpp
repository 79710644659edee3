#include "admin/provision/initialize.h"

#include "admin/provision/enclosure_session.h"
#include "common/base/units.h"
#include "common/config/credentials.h"
#include "common/config/secret_sealer.h"
#include "common/config/store_edits.h"

namespace dyad {
namespace {

bool is_permanent_error(const Status& status) {
  return absl::IsAlreadyExists(status) || absl::IsInvalidArgument(status) ||
         absl::IsUnauthenticated(status);
}

Status attempt_initialization(EnclosureSession& session, const std::string& secret,
                              wire::ArrayConfig config, ConfigCompleter complete_config) {
  ASSIGN_OR_RETURN(const ReservationTable table, session.read_table());
  if (table.generation != 0) {
    // The array's random UUID identifies the caller's own transaction, whose reply was lost.
    const StatusOr<wire::ArrayConfig> stored_config = decode_array_config(table);
    return stored_config.ok() && stored_config->uuid() == config.uuid()
               ? Status()
               : make_error(StatusCode::kAlreadyExists, "the enclosure already holds an array");
  }
  if (const Status status = complete_config(table.drive_bytes, config); !status.ok()) {
    return absl::InvalidArgumentError(status.message());
  }
  RETURN_IF_ERROR(validate_array_config(config, table.drive_bytes));
  RETURN_IF_ERROR(SecretSealer(secret).seal_secrets(config, fill_secure_random));
  return session.commit_transaction(build_initial_transaction(config));
}

}  // namespace

Status initialize_array(const Endpoint& enclosure, const std::string& secret,
                        const wire::ArrayConfig& config, ConfigCompleter complete_config,
                        Duration timeout) {
  ASSIGN_OR_RETURN(EnclosureSession session, EnclosureSession::open(enclosure, secret));
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  // The client's reconnect delay paces the attempts, and its reply timeout ends each one.
  Status status;
  do {
    status = attempt_initialization(session, secret, config, complete_config);
  } while (!status.ok() && !is_permanent_error(status) &&
           std::chrono::steady_clock::now() < deadline);
  return status;
}

Status add_initial_store(wire::ArrayConfig& config, uint64_t drive_bytes,
                         size_t block_device_count) {
  RETURN_IF_ERROR(create_store(config, build_store_spec(drive_bytes, block_device_count)));
  if (compute_usable_bytes(config) == 0) {
    return make_input_error(
        "drives of {} leave no usable capacity beside cache_size={} and cores={}",
        format_size(drive_bytes), format_size(config.cache_bytes()), config.shard_count());
  }
  return {};
}

}  // namespace dyad
