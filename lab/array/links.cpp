#include "lab/array/links.h"

namespace dyad::lab {

link_proxy::ProxyConfig build_proxy_config(const PortBlock& ports) {
  link_proxy::ProxyConfig config;
  for (const Slot slot : all_slots) {
    const auto add_route = [&](const std::string& link_name, Service service) {
      config[link_name].push_back({.listen = ports.get_proxied_endpoint(slot, service),
                                   .target = ports.get_direct_endpoint(slot, service)});
    };
    add_route("mirror", Service::mirror);
    add_route("mirror", Service::image);
    add_route(get_enclosure_link_name(slot), Service::enclosure);
    add_route(get_host_link_name(slot), Service::nvme_0);
    add_route(get_host_link_name(slot), Service::nvme_1);
    add_route(get_host_link_name(slot), Service::iscsi_0);
    add_route(get_host_link_name(slot), Service::iscsi_1);
  }
  return config;
}

}  // namespace dyad::lab
