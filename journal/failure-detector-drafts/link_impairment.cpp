#include "lab/array/link_impairment.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/pkt_cls.h>
#include <unistd.h>

#include <fstream>

#include "admin/install/subprocess.h"
#include "common/base/network_namespace.h"
#include "common/base/units.h"
#include "lab/array/keyword.h"
#include "lab/array/lab_network.h"

namespace dyad::lab {
namespace {

Status apply_impairment_setting(const std::string& name, const std::string& value,
                                LinkImpairment& impairment) {
  enum class Setting : uint8_t { delay, loss, mtu, rate, direction };
  constexpr auto names =
      std::to_array<std::string_view>({"delay", "loss", "mtu", "rate", "direction"});
  ASSIGN_OR_RETURN(const Setting setting, parse_keyword<Setting>("impairment", name, names));
  if (setting == Setting::delay) {
    ASSIGN_OR_RETURN(impairment.delay, parse_duration(value));
  } else if (setting == Setting::mtu) {
    ASSIGN_OR_RETURN(impairment.mtu_bytes, parse_size(value));
    if (impairment.mtu_bytes < ETH_MIN_MTU || impairment.mtu_bytes >= ETH_DATA_LEN) {
      return make_input_error("mtu={}: expected {} to {}", value, ETH_MIN_MTU, ETH_DATA_LEN - 1);
    }
  } else if (setting == Setting::rate) {
    ASSIGN_OR_RETURN(impairment.bytes_per_second, parse_size(value));
  } else if (setting == Setting::loss) {
    double& percent = impairment.loss_percent;
    const bool is_valid = value.ends_with('%') &&
                          absl::SimpleAtod(value.substr(0, value.size() - 1), &percent) &&
                          percent >= 0 && percent <= 100;
    if (!is_valid) {
      return make_input_error("loss={}: expected 0% to 100%", value);
    }
  } else if (value == "in" || value == "out") {
    impairment.affects_inbound = value == "in";
    impairment.affects_outbound = value == "out";
  } else {
    return make_input_error("direction={}: expected in or out", value);
  }
  return {};
}

Status run_tc_commands(const std::string& namespace_path, const std::string& commands) {
  return run_in_network_namespace(
      namespace_path, [&] { return install::run_program({"tc", "-batch", "-"}, commands); });
}

// Returns a classic BPF program. A packet of segmentation offload counts as one packet.
std::string format_drop_program(const LinkImpairment& impairment) {
  const auto max_frame_bytes =
      impairment.mtu_bytes == 0 ? UINT32_MAX : static_cast<uint32_t>(impairment.mtu_bytes + ETH_HLEN);
  const auto loss_threshold = static_cast<uint32_t>(impairment.loss_percent / 100 * UINT32_MAX);
  const auto program = std::to_array<sock_filter>(
      {{BPF_LD | BPF_LEN, 0, 0, 0},
       {BPF_JMP | BPF_JGT, 2, 0, max_frame_bytes},
       {BPF_LD | BPF_ABS, 0, 0, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_RANDOM)},
       {BPF_JMP | BPF_JGE, 1, 0, loss_threshold},
       {BPF_RET, 0, 0, TC_ACT_SHOT},
       {BPF_RET, 0, 0, TC_ACT_OK}});
  std::string text = std::to_string(program.size());
  for (const auto& [code, true_offset, false_offset, operand] : program) {
    text += fmt::format(",{} {} {} {}", code, true_offset, false_offset, operand);
  }
  return text;
}

// tc cannot delete a queueing discipline that does not exist, so each is first created.
std::string format_reset_commands(const std::string& device) {
  return fmt::format(
      "qdisc replace dev {0} root pfifo\nqdisc del dev {0} root\n"
      "qdisc replace dev {0} clsact\nqdisc del dev {0} clsact\n",
      device);
}

// Packets are dropped at the bridge, because a sender's TCP would notice a drop on its own interface.
Status impair_cable(const LabNetwork& network, const Cable& cable, const LinkImpairment& impairment) {
  const std::string port = cable.get_port_name();
  std::string port_commands = format_reset_commands(port);
  std::string node_commands = format_reset_commands(cable.get_interface_name());
  const auto impair_direction = [&](std::string_view hook, const std::string& sending_device,
                                    std::string& sender_commands) {
    if (impairment.loss_percent > 0 || impairment.mtu_bytes > 0) {
      port_commands +=
          fmt::format("qdisc replace dev {0} clsact\nfilter add dev {0} {1} bpf da bytecode \"{2}\"\n",
                      port, hook, format_drop_program(impairment));
    }
    if (impairment.bytes_per_second > 0) {
      sender_commands += fmt::format("qdisc add dev {} root tbf rate {}bps burst 128k latency 100ms\n",
                                     sending_device, impairment.bytes_per_second);
    }
  };
  if (impairment.affects_inbound) {
    impair_direction("egress", port, port_commands);
  }
  if (impairment.affects_outbound) {
    impair_direction("ingress", cable.get_interface_name(), node_commands);
  }
  RETURN_IF_ERROR(run_tc_commands(network.get_node_namespace_path(cable.node), node_commands));
  return run_tc_commands(network.get_host_namespace_path(), port_commands);
}

// While it exists, `heal` must reset the cable, which takes two runs of tc.
std::string get_impairment_marker_path(const ArrayLayout& layout, const Cable& cable) {
  return layout.get_path(cable.get_port_name() + ".impaired");
}

}  // namespace

StatusOr<LinkImpairment> parse_link_impairment(std::string_view settings) {
  LinkImpairment impairment;
  const std::vector<std::string> entries = absl::StrSplit(std::string(settings), ',');
  for (const std::string& entry : entries) {
    const std::pair<std::string, std::string> setting =
        absl::StrSplit(entry, absl::MaxSplits('=', 1));
    RETURN_IF_ERROR(apply_impairment_setting(setting.first, setting.second, impairment));
  }
  return impairment;
}

Status check_impairment_support(const LinkImpairment& impairment, const ArrayOptions& options) {
  const bool affects_packets = impairment.loss_percent > 0 || impairment.mtu_bytes > 0 ||
                               impairment.bytes_per_second > 0 ||
                               impairment.affects_inbound != impairment.affects_outbound;
  const bool is_supported = options.has_network_namespaces
                                ? impairment.delay == Duration()
                                : options.has_link_faults && !affects_packets;
  return is_supported ? Status()
                      : make_error(StatusCode::kFailedPrecondition,
                                   "loss, mtu, rate and direction need an array with "
                                   "--network-namespaces, and delay one with only --link-faults");
}

Status impair_link(const LabArray& array, const std::string& link_name,
                   const LinkImpairment& impairment) {
  const ArrayLayout& layout = array.get_layout();
  RETURN_IF_ERROR(check_impairment_support(impairment, layout.options));
  if (!layout.options.has_network_namespaces) {
    return array.send_proxy_request(fmt::format("{} {}", link_name, impairment.delay.count()));
  }
  const Cable cable = list_link_cables(link_name).front();
  const std::ofstream marker(get_impairment_marker_path(layout, cable));
  return impair_cable(LabNetwork(layout), cable, impairment);
}

Status remove_packet_impairments(const ArrayLayout& layout) {
  for (const Cable& cable : list_cables()) {
    if (::unlink(get_impairment_marker_path(layout, cable).c_str()) == 0) {
      RETURN_IF_ERROR(impair_cable(LabNetwork(layout), cable, {}));
    }
  }
  return {};
}

}  // namespace dyad::lab
