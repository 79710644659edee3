#include "admin/install/node_maintenance.h"

#include <sys/stat.h>
#include <unistd.h>

#include "admin/install/node_setup.h"
#include "admin/provision/enclosure_session.h"
#include "admin/provision/secret_files.h"
#include "common/base/file.h"
#include "common/base/polling.h"
#include "common/base/units.h"
#include "common/config/access_edits.h"
#include "common/config/audit_log.h"
#include "common/config/credentials.h"
#include "common/config/node_config.h"
#include "common/config/secret_sealer.h"
#include "common/config/secret_watcher.h"
#include "common/config/toml_table.h"
#include "controller/management/upgrade/image_protocol.h"

namespace dyad::install {
namespace {

// A process reloads its secret files once a second.
constexpr Duration staging_timeout = 5s;
constexpr Duration probe_interval = 200ms;

// Writes `secret` with the owner and mode of the node's secret file, so that the service can read
// it.
Status write_secret(const LocalNode& node, const std::string& path, const std::string& secret) {
  struct stat attributes{};
  if (::stat(node.secret_path.c_str(), &attributes) != 0) {
    return make_errno_error("cannot stat " + node.secret_path);
  }
  ::umask(S_IRWXO);
  const std::string temporary_path = path + ".tmp";
  RETURN_IF_ERROR(write_file_atomically(temporary_path, secret, attributes.st_mode & ACCESSPERMS));
  if (::lchown(temporary_path.c_str(), attributes.st_uid, attributes.st_gid) != 0) {
    Status error = make_errno_error("cannot change the owner of " + temporary_path);
    ::unlink(temporary_path.c_str());
    return error;
  }
  return rename_file(temporary_path, path);
}

// Succeeds if the controller whose image port is `address` completes a handshake with `secret`.
Status probe_controller(Slot slot, const Endpoint& address, const std::string& secret) {
  struct Probe final : ChannelHandler {
    void on_open() override { on_close({}); }
    Status on_message(uint16_t, Bytes) override { return {}; }
    void on_close(const Status& cause) override {
      result = result.value_or(cause);
      loop->stop();
    }

    std::unique_ptr<EventLoop> loop;
    std::optional<Status> result;
  } probe;
  ASSIGN_OR_RETURN(probe.loop, create_event_loop(IoBackend::epoll));
  const std::unique_ptr<Channel> channel = Channel::connect(
      *probe.loop, address, upgrade::make_image_channel_options(get_partner(slot), secret), probe);
  probe.loop->run();
  return probe.result->ok()
             ? Status()
             : make_error(probe.result->code(), "controller {} at {}: {}", to_string(slot),
                          to_string(address), get_message(*probe.result));
}

Status probe_nodes(const LocalNode& node, const std::string& secret,
                   const std::vector<Slot>& skipped_slots) {
  ASSIGN_OR_RETURN(EnclosureSession enclosure,
                   EnclosureSession::open(node.enclosure_address, secret));
  ASSIGN_OR_RETURN(const ReservationTable table, enclosure.read_table());
  ASSIGN_OR_RETURN(const wire::ArrayConfig config, decode_array_config(table));
  for (const Slot slot : all_slots) {
    if (std::ranges::count(skipped_slots, slot) == 0) {
      const wire::PortConfig& port = get_slot_config(config, slot).image_port();
      RETURN_IF_ERROR(probe_controller(slot, *parse_endpoint(port.advertised_address()), secret));
    }
  }
  return {};
}

// Changes the stored form of the configuration directly on the drives, unless `edit_config` returns
// false. `command_name` is for the audit log.
Status edit_stored_config(const LocalNode& node, const std::string& secret,
                          const std::string& command_name,
                          absl::FunctionRef<StatusOr<bool>(wire::ArrayConfig&)> edit_config) {
  ASSIGN_OR_RETURN(EnclosureSession enclosure,
                   EnclosureSession::open(node.enclosure_address, secret));
  wire::AuditEntry entry;
  entry.set_unix_time_ms(get_unix_time_ms());
  entry.set_request("dyad node " + command_name);
  Status status;
  do {
    ASSIGN_OR_RETURN(const ReservationTable table, enclosure.read_table());
    ASSIGN_OR_RETURN(wire::ArrayConfig config, decode_array_config(table));
    ASSIGN_OR_RETURN(const bool has_changed, edit_config(config));
    if (!has_changed) {
      return {};
    }
    append_audit_entry(config, entry);
    Reservation system_volume = table.reservations.at(system_volume_id);
    system_volume.value = serialize_stored_config(config);
    status = enclosure.commit_transaction(
        {.expected_generation = table.generation, .updates = {{system_volume_id, system_volume}}});
  } while (absl::IsAborted(status));
  return status;
}

// Moves the sealed secrets to a new data key, which only `new_secret` can decrypt.
Status replace_data_key(const LocalNode& node, const std::string& old_secret,
                        const std::string& new_secret) {
  ArraySecret both_secrets;
  both_secrets.replace_values({old_secret, new_secret});
  return edit_stored_config(
      node, new_secret, "commit-secret", [&](wire::ArrayConfig& config) -> StatusOr<bool> {
        if (!config.has_sealed_secrets()) {
          return false;
        }
        RETURN_IF_ERROR(SecretSealer(both_secrets).open_secrets(config));
        config.clear_sealed_secrets();
        RETURN_IF_ERROR(SecretSealer(new_secret).seal_secrets(config, fill_secure_random));
        return true;
      });
}

StatusOr<bool> is_refused_by_enclosure(const LocalNode& node, const std::string& secret) {
  ASSIGN_OR_RETURN(EnclosureSession enclosure,
                   EnclosureSession::open(node.enclosure_address, secret));
  return absl::IsUnauthenticated(enclosure.read_table().status());
}

Status wait_until_refused(const LocalNode& node, const std::string& secret) {
  const auto is_refused = [&] { return is_refused_by_enclosure(node, secret); };
  return wait_until("the enclosure to refuse the old secret", staging_timeout, is_refused,
                    probe_interval);
}

// A controller with another secret may be able to decrypt the credentials, and could not decrypt
// their replacement.
Status wait_until_no_controller_refuses(const wire::ArrayConfig& config,
                                        const std::string& secret) {
  for (const Slot slot : all_slots) {
    ASSIGN_OR_RETURN(
        const Endpoint address,
        parse_endpoint(get_slot_config(config, slot).image_port().advertised_address()));
    RETURN_IF_ERROR(wait_until(
        fmt::format("controller {} to have the same array secret as this node", to_string(slot)),
        staging_timeout,
        [&] { return !absl::IsUnauthenticated(probe_controller(slot, address, secret)); },
        probe_interval));
  }
  return {};
}

}  // namespace

StatusOr<LocalNode> load_local_node(const std::string& config_path) {
  if (config_path.empty()) {
    const bool is_enclosure = ::access(enclosure_config_path, F_OK) == 0;
    return load_local_node(is_enclosure ? enclosure_config_path : controller_config_path);
  }
  ASSIGN_OR_RETURN(const TomlTable file, TomlTable::load(config_path));
  if (file.contains("drive_directory")) {
    ASSIGN_OR_RETURN(const EnclosureConfig config, load_enclosure_config(config_path));
    return LocalNode{config.secret_file, config.listen, /*is_enclosure=*/true};
  }
  ASSIGN_OR_RETURN(const ControllerConfig config, load_controller_config(config_path));
  return LocalNode{config.secret_file, config.enclosure};
}

Status stage_secret(const LocalNode& node, const std::string& new_secret) {
  const std::string staged_path = get_staged_secret_path(node.secret_path);
  // No node commits a secret that the enclosure refuses. A skipped controller keeps such a one.
  const std::string staged_secret = read_secret_file(staged_path).value_or(new_secret);
  if (staged_secret != new_secret &&
      !is_refused_by_enclosure(node, staged_secret).value_or(false)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "{} holds another staged secret, which other nodes may already require: "
                      "finish that rotation first",
                      staged_path);
  }
  return write_secret(node, staged_path, new_secret);
}

Status commit_secret(const LocalNode& node, const std::string& new_secret,
                     const std::vector<Slot>& skipped_slots) {
  const TimePoint deadline = std::chrono::steady_clock::now() + staging_timeout;
  for (Status status; !(status = probe_nodes(node, new_secret, skipped_slots)).ok();) {
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(StatusCode::kFailedPrecondition,
                        "every node must be running and have the new secret staged: {}",
                        get_message(status));
    }
    std::this_thread::sleep_for(probe_interval);
  }
  const std::string old_secret = read_secret_file(node.secret_path).value_or(new_secret);
  RETURN_IF_ERROR(replace_data_key(node, old_secret, new_secret));
  RETURN_IF_ERROR(write_secret(node, node.secret_path, new_secret));
  RETURN_IF_ERROR(remove_secret_file(get_staged_secret_path(node.secret_path)));
  return node.is_enclosure && old_secret != new_secret ? wait_until_refused(node, old_secret)
                                                       : Status();
}

Status reset_credentials(const LocalNode& node, const std::string& certificate_path) {
  ASSIGN_OR_RETURN(const std::string secret, read_secret_file(node.secret_path));
  ASSIGN_OR_RETURN(const ArraySecret node_secrets, load_array_secret(node.secret_path));
  return edit_stored_config(
      node, secret, "reset-credentials", [&](wire::ArrayConfig& config) -> StatusOr<bool> {
        SecretSealer sealer(node_secrets);
        if (sealer.open_secrets(config).ok()) {
          return make_error(StatusCode::kFailedPrecondition,
                            "the array's credentials are readable, so nothing was changed");
        }
        RETURN_IF_ERROR(wait_until_no_controller_refuses(config, secret));
        ASSIGN_OR_RETURN(const Credentials credentials,
                         generate_credentials(list_management_addresses(config)));
        replace_lost_secrets(config, credentials.access);
        RETURN_IF_ERROR(sealer.seal_secrets(config, fill_secure_random));
        RETURN_IF_ERROR(
            write_file_atomically(certificate_path, credentials.access.certificate_pem(), 0644));
        return true;
      });
}

Status reset_admin_token(const LocalNode& node, const std::string& new_token) {
  ASSIGN_OR_RETURN(const std::string secret, read_secret_file(node.secret_path));
  return edit_stored_config(
      node, secret, "reset-token", [&](wire::ArrayConfig& config) -> StatusOr<bool> {
        RETURN_IF_ERROR(
            rotate_token(*config.mutable_access(), admin_token_name, hash_token(new_token)));
        return true;
      });
}

}  // namespace dyad::install
