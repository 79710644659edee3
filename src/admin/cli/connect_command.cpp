// Prints a shell script that connects one Linux host. docs/hosts.md and docs/iscsi.md explain it.
#include <absl/strings/str_replace.h>

#include "admin/cli/administration_commands.h"
#include "admin/cli/array_session.h"
#include "common/config/names.h"

namespace dyad::cli {
namespace {

std::string quote_for_shell(const std::string& text) {
  return "'" + absl::StrReplaceAll(text, {{"'", "'\\''"}}) + "'";
}

// Returns the first portal of each controller, beginning with a controller that serves. Discovery
// through any portal finds all of them.
StatusOr<std::vector<Endpoint>> list_discovery_portals(const Json& status, const char* key) {
  std::vector<Endpoint> portals;
  for (const Json& controller : status.at("controllers")) {
    if (!controller.at(key).empty()) {
      ASSIGN_OR_RETURN(Endpoint portal, parse_endpoint(controller.at(key)[0].get<std::string>()));
      portals.insert(controller.at("serving") == true ? portals.begin() : portals.end(),
                     std::move(portal));
    }
  }
  if (portals.empty()) {
    return make_error(StatusCode::kFailedPrecondition, "the array has no {}", key);
  }
  return portals;
}

StatusOr<std::string> format_nvme_commands(const Json& status, const std::string& host_nqn) {
  ASSIGN_OR_RETURN(const auto portals, list_discovery_portals(status, "nvme_portals"));
  const auto format_options = [](const Endpoint& portal) {
    return fmt::format("--transport=tcp --traddr={} --trsvcid={} {}", portal.host, portal.port,
                       DYAD_NVME_CONNECT_OPTIONS);
  };
  std::string text = fmt::format(
      "\n# NVMe/TCP. It needs the package nvme-cli.\n"
      "grep -qxF {} /etc/nvme/hostnqn || {{ echo 'This host has another NQN.' >&2; exit 1; }}\n"
      "modprobe nvme-tcp\n"
      "systemctl enable --now dyad-nvme-monitor.service\n"
      "nvme connect-all {}\n"
      "# Connect at each boot.\n"
      "echo nvme-tcp >/etc/modules-load.d/dyad.conf\n",
      quote_for_shell(host_nqn), format_options(portals.front()));
  for (const Endpoint& portal : portals) {
    text += fmt::format(
        "line='{}'\n"
        "grep -qsxF -- \"$line\" /etc/nvme/discovery.conf || echo \"$line\" "
        ">>/etc/nvme/discovery.conf\n",
        format_options(portal));
  }
  return text + "systemctl enable nvmf-autoconnect.service\n";
}

StatusOr<std::string> format_iscsi_commands(const Json& status) {
  ASSIGN_OR_RETURN(const auto portals, list_discovery_portals(status, "iscsi_portals"));
  return fmt::format(
      "\n# iSCSI. It needs the packages open-iscsi and multipath-tools. For CHAP, first edit\n"
      "# /etc/iscsi/iscsid.conf.\n"
      "install -D -m 644 {0}/dyad-multipath.conf /etc/multipath/conf.d/dyad.conf\n"
      "install -m 644 {0}/71-dyad-iscsi.rules /etc/udev/rules.d/\n"
      "udevadm control --reload\n"
      "multipathd reconfigure\n"
      "{0}/dyad-iscsi-login '{1}'\n",
      "/usr/share/dyad/host-settings", to_string(portals.front()));
}

Status print_connect_script(ArraySession& session, const std::string& name, bool uses_iscsi) {
  RETURN_IF_ERROR(validate_name("host", name));
  ASSIGN_OR_RETURN(const Json host, session.client.get_document("/v1/hosts/" + name));
  ASSIGN_OR_RETURN(const Json status, session.client.get_document("/v1/status"));
  if (uses_iscsi && format_member(host, "iqn").empty()) {
    return make_error(StatusCode::kFailedPrecondition, "host '{}' has no IQN", name);
  }
  const std::string nqn = format_member(host, "nqn");
  const bool uses_nvme = !uses_iscsi && !nqn.empty();
  if (uses_nvme && host.value("has_dhchap_host_secret", false)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "host '{}' needs its DH-HMAC-CHAP secret, which the array does not return: "
                      "connect it as nvme-authentication.md describes",
                      name);
  }
  ASSIGN_OR_RETURN(const std::string commands,
                   uses_nvme ? format_nvme_commands(status, nqn) : format_iscsi_commands(status));
  std::string script = fmt::format(
      "#!/bin/sh\n# Run this as root on host {}, with the package dyad installed.\nset -e\n{}",
      name, commands);
  return session.print_result(Json{{"script", script}}, [&](const Json&) { return script; });
}

}  // namespace

void add_connect_command(const Command& host_command) {
  const Command command = host_command.add_subcommand(
      "connect", "Print the commands that connect a Linux host, as a shell script");
  const std::string& name = command.add_argument("NAME", "The host");
  const bool& uses_iscsi = command.add_flag("--iscsi", "Use iSCSI although the host has an NQN");
  set_array_action(command, [&](ArraySession& session) {
    return print_connect_script(session, name, uses_iscsi);
  });
}

}  // namespace dyad::cli
