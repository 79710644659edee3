#include "lab/initiator/initiator.h"

#include "lab/initiator/discovery.h"
#include "lab/initiator/path.h"

namespace dyad::host {

using nvme::AnaState;

Initiator::Initiator(Reactor& reactor, InitiatorOptions options)
    : reactor_(reactor),
      options_(std::move(options)),
      rejection_timer_(reactor.create_timer([this] { complete_rejected_requests(); })),
      probe_timer_(reactor.create_timer([this] {
        if (!waiting_requests_.is_empty()) {
          probe_paths();
        }
      })) {
  if (!options_.subsystem_nqn.empty()) {
    create_paths();
    return;
  }
  const auto on_discovered = [this](std::string subsystem_nqn, std::vector<Endpoint> portals) {
    if (paths_.empty()) {
      options_.subsystem_nqn = std::move(subsystem_nqn);
      options_.portals = std::move(portals);
      create_paths();
    }
  };
  for (const Endpoint& portal : options_.portals) {
    discoveries_.push_back(std::make_unique<Discovery>(reactor, options_, portal, on_discovered));
  }
}

Initiator::~Initiator() = default;

// A silent controller's other port would cost a retry a second timeout. And a path to one that has
// rebooted without a reset would stay inaccessible until its next Keep Alive.
void Initiator::probe_paths() {
  if (options_.uses_failover_shortcuts) {
    std::ranges::for_each(paths_, &Path::probe_controller);
  }
}

void Initiator::create_paths() {
  // A takeover confirms that a silent controller has failed, so its timeout need not run out.
  const auto suspect_paths = [this] {
    for (const auto& path : paths_) {
      if (options_.uses_failover_shortcuts && path->is_live()) {
        path->suspect_controller();
      }
    }
  };
  for (const Endpoint& portal : options_.portals) {
    paths_.push_back(std::make_unique<Path>(
        reactor_, options_, portal, [this] { handle_path_change(); },
        [this](Request& request) { dispatch(request); }, [this] { probe_paths(); }, suspect_paths));
  }
}

void Initiator::submit(Request& request) {
  request.progress = {.sequence = ++submitted_count_};
  request.attempt_count = 0;
  dispatch(request);
}

void Initiator::close() {
  discoveries_.clear();
  paths_.clear();
  routes_.clear();
  has_been_live_ = false;
  waiting_requests_ = {};
  rejected_requests_ = {};
}

void Initiator::dispatch(Request& request) {
  const Namespace* target = find_namespace(request.nsid);
  const bool is_known =
      target != nullptr && (request.volume_key == 0 || request.volume_key == target->volume_key);
  if (Path* path = is_known ? select_path(request) : nullptr) {
    request.progress.block_bytes = target->block_bytes;
    path->submit_request(request);
  } else if (is_known || !has_been_live_) {
    waiting_requests_.push(request);
    if (!probe_timer_->is_pending()) {
      probe_timer_->start(options_.io_timeout);
    }
  } else {
    rejected_requests_.push(request);
    rejection_timer_->start({});
  }
}

Path* Initiator::select_path(const Request& request) {
  const uint64_t required_bytes = std::min(request.offset_bytes + request.length_bytes,
                                           routes_[request.nsid].identity.size_bytes);
  const auto has_state = [&](const Path* path, bool allow_non_optimized) {
    // A controller that has missed a resize would fail the request. Linux also skips such a path.
    if (path->get_size_bytes(request.nsid) < required_bytes) {
      return false;
    }
    const AnaState state = path->get_ana_state(request.nsid);
    return state == AnaState::optimized ||
           (allow_non_optimized && state == AnaState::non_optimized);
  };
  if (request.attempt_count == 0 && request.first_path_index.value_or(SIZE_MAX) < paths_.size() &&
      has_state(paths_[*request.first_path_index].get(), true)) {
    return paths_[*request.first_path_index].get();
  }
  NamespaceRoute& route = routes_[request.nsid];
  const bool is_sticky = options_.path_policy == PathPolicy::sticky;
  for (const bool allow_non_optimized : {options_.path_policy == PathPolicy::all_paths, true}) {
    if (is_sticky && route.sticky_path != nullptr &&
        has_state(route.sticky_path, allow_non_optimized)) {
      return route.sticky_path;
    }
    for (size_t step = 0; step < paths_.size(); ++step) {
      // Odd hosts search from the end, and so take each controller's other port.
      const size_t index = is_sticky ? step : route.rotation_count++ % paths_.size();
      Path* path = paths_[options_.host_index % 2 == 0 ? index : paths_.size() - 1 - index].get();
      if (has_state(path, allow_non_optimized)) {
        return route.sticky_path = path;
      }
    }
  }
  return nullptr;
}

void Initiator::handle_path_change() {
  for (NamespaceRoute& route : routes_) {
    route.identity = {};
  }
  for (const bool is_live : {false, true}) {  // A live path has the later word.
    for (const auto& path : paths_) {
      for (const Namespace& scanned : path->is_live() == is_live ? std::span(path->get_namespaces())
                                                                 : std::span<const Namespace>()) {
        routes_.resize(std::max<size_t>(routes_.size(), scanned.nsid + 1));
        Namespace& identity = routes_[scanned.nsid].identity;
        // A volume only grows, so a smaller size is from a path that has missed a resize.
        if (identity.volume_key != scanned.volume_key || identity.size_bytes < scanned.size_bytes) {
          identity = scanned;
        }
      }
    }
  }
  has_been_live_ = true;
  for (RequestQueue waiting = std::exchange(waiting_requests_, {});
       Request* request = waiting.pop();) {
    dispatch(*request);
  }
}

void Initiator::complete_rejected_requests() {
  for (RequestQueue rejected = std::exchange(rejected_requests_, {});
       Request* request = rejected.pop();) {
    request->status = nvme::CommandStatus::invalid_namespace;
    request->on_complete(*request);
  }
}

bool Initiator::is_ready() const {
  return std::ranges::any_of(paths_, &Path::is_live) &&
         std::ranges::all_of(paths_, [](const auto& path) {
           return path->is_live() || !path->get_last_error().ok();
         });
}

std::string Initiator::describe_errors() const {
  std::string text;
  const auto describe = [&](const Association& association) {
    const Status& error = association.get_last_error();
    text += fmt::format("{}{}: {}", text.empty() ? "" : "; ", to_string(association.get_portal()),
                        error.ok() ? "connecting" : get_message(error));
  };
  for (const auto& discovery :
       paths_.empty() ? std::span(discoveries_) : std::span(discoveries_).first(0)) {
    describe(*discovery);
  }
  for (const auto& path : paths_) {
    if (!path->is_live()) {
      describe(*path);
    }
  }
  return text;
}

std::vector<Namespace> Initiator::list_namespaces() const {
  std::vector<Namespace> namespaces;
  for (const NamespaceRoute& route : routes_) {
    if (route.identity.nsid != 0) {
      namespaces.push_back(route.identity);
    }
  }
  return namespaces;
}

const Namespace* Initiator::find_namespace(uint32_t nsid) const {
  return nsid < routes_.size() && routes_[nsid].identity.nsid != 0 ? &routes_[nsid].identity
                                                                   : nullptr;
}

std::vector<PathStatus> Initiator::list_paths() const {
  std::vector<PathStatus> statuses(paths_.size());
  std::ranges::transform(paths_, statuses.begin(), &Path::get_status);
  return statuses;
}

AnaState Initiator::get_ana_state(size_t path_index, uint32_t nsid) const {
  return path_index < paths_.size() ? paths_[path_index]->get_ana_state(nsid)
                                    : AnaState::inaccessible;
}

}  // namespace dyad::host
