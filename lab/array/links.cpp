#include "lab/array/links.h"

#include <absl/strings/str_split.h>

#include "common/base/units.h"
#include "lab/array/keyword.h"

namespace dyad::lab {
namespace {

constexpr Duration max_limit_duration = 10s;
constexpr uint64_t min_limit_bytes_per_second = 10'000;

// Controller a is the client of the mirror link, and hosts are the clients of theirs.
StatusOr<link_proxy::LimitRequest> find_limited_links(std::string_view name) {
  const std::vector<link_proxy::LimitRequest> parts{
      {"mirror", {}, {"mirror"}, {}},
      {"enclosure-a", {}, {"enclosure-a"}, {}},
      {"enclosure-b", {}, {"enclosure-b"}, {}},
      {"enclosure", {}, {"enclosure-a", "enclosure-b"}, {}},
      {"hosts-a", {}, {"hosts-a"}, {}},
      {"hosts-b", {}, {"hosts-b"}, {}},
      {"hosts", {}, {"hosts-a", "hosts-b"}, {}},
      {"port-a", {}, {"mirror", "enclosure-a"}, {"hosts-a"}},
      {"port-b", {}, {"enclosure-b"}, {"mirror", "hosts-b"}},
      {"all", {}, {"mirror", "enclosure-a", "enclosure-b"}, {"hosts-a", "hosts-b"}}};
  std::vector<std::string_view> names;
  names.reserve(parts.size());
  for (const link_proxy::LimitRequest& part : parts) {
    names.emplace_back(part.name);
  }
  ASSIGN_OR_RETURN(const size_t index, parse_keyword<size_t>("link", name, names));
  return parts[index];
}

Status parse_limit_setting(const std::string& word, link_proxy::LinkLimits& limits) {
  enum class Setting : uint8_t { rate, delay, queue };
  constexpr auto names = std::to_array<std::string_view>({"rate", "delay", "queue"});
  const std::pair<std::string, std::string> parts = absl::StrSplit(word, absl::MaxSplits('=', 1));
  ASSIGN_OR_RETURN(const Setting setting, parse_keyword<Setting>("setting", parts.first, names));
  if (setting == Setting::rate) {
    ASSIGN_OR_RETURN(limits.bytes_per_second, parse_size(parts.second));
    return limits.bytes_per_second >= min_limit_bytes_per_second
               ? Status()
               : make_input_error("invalid {}: expected at least 10KB", word);
  }
  Duration& duration = setting == Setting::delay ? limits.delay : limits.queue_time;
  ASSIGN_OR_RETURN(duration, parse_duration(parts.second));
  return duration >= Duration() && duration <= max_limit_duration
             ? Status()
             : make_input_error("invalid {}: expected at most 10s", word);
}

}  // namespace

StatusOr<link_proxy::LimitRequest> parse_link_limit(std::string_view text) {
  const std::vector<std::string> words = absl::StrSplit(std::string(text), ' ', absl::SkipEmpty());
  ASSIGN_OR_RETURN(link_proxy::LimitRequest request,
                   find_limited_links(words.empty() ? "" : words.front()));
  for (const std::string& word : std::span(words).subspan(1)) {
    RETURN_IF_ERROR(parse_limit_setting(word, request.limits));
  }
  if (request.limits.bytes_per_second == 0 && request.limits.delay == Duration()) {
    return make_input_error("limit needs rate=SIZE or delay=DURATION");
  }
  return request;
}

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
