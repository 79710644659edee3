#include "lab/initiator/discovery.h"

#include "common/nvme_wire/nvme_data.h"

namespace dyad::host {

Task<> Discovery::use_controller() {
  constexpr uint64_t max_entry_count = 64;
  nvme::DiscoveryLogHeader header;
  co_await run_admin_command(nvme::make_get_log_page(nvme::LogId::discovery, sizeof(header)),
                             view_output(header));
  std::vector<nvme::DiscoveryLogEntry> entries(std::min(header.numrec, max_entry_count));
  if (const MutableBytes output = std::as_writable_bytes(std::span(entries)); !output.empty()) {
    co_await run_admin_command(
        nvme::make_get_log_page(nvme::LogId::discovery, output.size(), sizeof(header)), output);
  }

  std::string subsystem_nqn;
  std::vector<Endpoint> portals;
  for (const nvme::DiscoveryLogEntry& entry : entries) {
    const std::string host(nvme::get_text_field(entry.traddr));
    const auto portal = parse_endpoint(
        fmt::format("{}:{}", entry.adrfam == nvme::AddressFamily::ipv6 ? "[" + host + "]" : host,
                    nvme::get_text_field(entry.trsvcid)));
    if (portal.ok() && entry.trtype == nvme::transport_type_tcp &&
        entry.subtype == nvme::subsystem_type_nvm &&
        (portals.empty() || subsystem_nqn == nvme::get_text_field(entry.subnqn))) {
      subsystem_nqn = nvme::get_text_field(entry.subnqn);
      portals.push_back(*portal);
    }
  }
  if (portals.empty()) {
    fail(make_error(StatusCode::kNotFound, "the discovery log lists no subsystem for this host"));
  } else {
    disconnect();
    on_discovered_(std::move(subsystem_nqn), std::move(portals));
  }
}

}  // namespace dyad::host
