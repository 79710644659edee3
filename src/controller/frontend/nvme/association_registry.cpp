#include "controller/frontend/nvme/association_registry.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "common/base/check.h"
#include "controller/frontend/nvme/target_limits.h"

namespace dyad::nvme {
namespace {

constexpr uint16_t cntlid_count_per_slot = max_cntlid / 2;
static_assert(max_queue_count < cntlid_count_per_slot);

// A host that connects fewer I/O queues than it asked for is taken to be done after this long.
constexpr Duration connect_settle_time = 1s;

// The result of Connect Invalid Parameters: the field's offset, and whether it is in the data.
constexpr uint32_t in_connect_data = 1U << 16;

std::string quote_nqn(const NqnField& field) {
  return '"' + absl::Utf8SafeCHexEscape(std::string(get_text_field(field))) + '"';
}

std::optional<ConnectRefusal> check_parameters(const ConnectRequest& request,
                                               const Catalog& catalog) {
  const ConnectCommand& command = request.command;
  if (command.recfmt != 0) {
    return ConnectRefusal{.status = CommandStatus::connect_incompatible_format,
                          .cause = fmt::format("recfmt={} is not 0", command.recfmt)};
  }
  const std::string_view subnqn = get_text_field(request.data.subnqn);
  if (subnqn != catalog.nqn && subnqn != discovery_nqn) {
    return ConnectRefusal{.result = in_connect_data | offsetof(ConnectData, subnqn),
                          .cause = "unknown subsystem NQN " + quote_nqn(request.data.subnqn)};
  }
  if (command.sqsize == 0 || command.sqsize >= max_queue_depth) {
    return ConnectRefusal{
        .result = offsetof(ConnectCommand, sqsize),
        .cause = fmt::format("sqsize={} is not in 1..{}", command.sqsize, max_queue_depth - 1)};
  }
  const uint32_t max_qid = subnqn == discovery_nqn ? 0 : max_io_queue_count;
  if (command.qid > max_qid) {
    return ConnectRefusal{.result = offsetof(ConnectCommand, qid),
                          .cause = fmt::format("qid={} exceeds {}", command.qid, max_qid)};
  }
  return std::nullopt;
}

}  // namespace

// Each boot starts at another CNTLID, since a reconnecting host still holds those of the last boot.
AssociationRegistry::AssociationRegistry(const FrontEndOptions& options)
    : options_(options),
      worker_loads_(options.io_reactors.size()),
      cntlid_sequence_(options.boot_id % cntlid_count_per_slot) {}

AssociationRegistry::Decision AssociationRegistry::admit_queue(const ConnectRequest& request,
                                                               const Catalog& catalog) {
  if (auto refusal = check_parameters(request, catalog)) {
    return *std::move(refusal);
  }
  const CatalogHost* host = catalog.find_host(get_text_field(request.data.hostnqn));
  if (host == nullptr) {
    return ConnectRefusal{.status = CommandStatus::connect_invalid_host,
                          .cause = "unknown host NQN " + quote_nqn(request.data.hostnqn)};
  }
  const int host_queue_count = queue_count_by_host_[host->id];
  if (queue_count_ >= max_queue_count || host_queue_count >= max_queue_count_per_host) {
    return ConnectRefusal{
        .status = CommandStatus::connect_controller_busy,
        .cause =
            fmt::format("host {} has {} of {} queues, and all hosts have {} of {}", host->nqn,
                        host_queue_count, max_queue_count_per_host, queue_count_, max_queue_count)};
  }
  if (request.command.qid == 0) {
    return admit_admin_queue(request, *host);
  }
  return admit_io_queue(request, *host);
}

void AssociationRegistry::remove_queue(uint16_t cntlid, uint16_t qid, size_t worker_index) {
  Entry& entry = entries_.at(cntlid);
  count_queue(*entry.association, qid, worker_index, -1);
  if (--entry.queue_count == 0) {
    if (entry.association->has_answered_probe) {
      unprobeable_host_ids_.erase(entry.association->host_id);
    } else if (entry.association->has_failed_probing) {
      unprobeable_host_ids_.insert(entry.association->host_id);
    }
    entries_.erase(cntlid);
  }
  DEBUG_ONLY(check_invariants());
}

void AssociationRegistry::check_invariants() const {
  DCHECK_LE(std::ssize(entries_), queue_count_);
  DCHECK_LE(queue_count_, max_queue_count);
  DCHECK_EQ(entries_.empty(), (queue_count_ == 0));
}

std::vector<HostPath> AssociationRegistry::list_host_paths() const {
  const TimePoint now = options_.control_reactor->get_time();
  std::vector<HostPath> paths;
  for (const auto& [cntlid, entry] : entries_) {
    const Association& association = *entry.association;
    const size_t io_queue_count = std::popcount(association.io_queue_mask.load());
    // Linux uses a path only once all its queues are connected, and enables events after that.
    const bool is_established = io_queue_count >= association.granted_io_queue_count ||
                                association.can_prove_liveness ||
                                now - association.last_io_queue_time.load() >= connect_settle_time;
    if (io_queue_count > 0 && is_established && association.deadline.allows_writes(now)) {
      paths.push_back({.host_id = association.host_id, .port_index = association.port_index});
    }
  }
  return paths;
}

std::vector<std::shared_ptr<Association>> AssociationRegistry::list_unauthorized(
    const Catalog& catalog) const {
  std::vector<std::shared_ptr<Association>> associations;
  for (const auto& [cntlid, entry] : entries_) {
    const auto host =
        std::ranges::find(catalog.hosts, entry.association->host_id, &CatalogHost::id);
    if (host == catalog.hosts.end() || host->nqn != entry.association->host_nqn) {
      associations.push_back(entry.association);
    }
  }
  return associations;
}

Admission AssociationRegistry::admit_admin_queue(const ConnectRequest& request,
                                                 const CatalogHost& host) {
  const TimePoint now = options_.control_reactor->get_time();
  const auto association = std::make_shared<Association>();
  association->id = options_.control_reactor->generate_id();
  association->cntlid = allocate_cntlid();
  association->is_discovery = get_text_field(request.data.subnqn) == discovery_nqn;
  association->host_id = host.id;
  association->host_nqn = host.nqn;
  association->host_identifier = request.data.hostid;
  association->port_index = request.port_index;
  association->initial_proof[to_index(options_.slot)] = {.boot_id = options_.boot_id, .time = now};
  association->keep_alive_timeout = association->is_discovery && request.command.kato_ms == 0
                                        ? discovery_timeout
                                        : std::chrono::milliseconds(request.command.kato_ms);
  // A Keep Alive in flight delays the failover of Linux 6.1 until it times out. A host with the
  // settings' short timeout relies on its Keep Alives to find a silent path.
  association->has_traffic_based_keep_alive = !association->is_discovery &&
                                              association->allows_long_hold() &&
                                              !unprobeable_host_ids_.contains(host.id);
  association->renew_deadline_for_setup(now);

  Entry& entry = entries_[association->cntlid];
  entry.association = association;
  Admission admission = add_queue(entry, 0);
  association->admin_worker_index = admission.worker_index;
  return admission;
}

AssociationRegistry::Decision AssociationRegistry::admit_io_queue(const ConnectRequest& request,
                                                                  const CatalogHost& host) {
  const uint16_t cntlid = request.data.cntlid;
  const uint16_t qid = request.command.qid;
  const auto entry = entries_.find(cntlid);
  Association* association = entry == entries_.end() ? nullptr : entry->second.association.get();
  const TimePoint now = options_.control_reactor->get_time();
  if (association == nullptr || association->host_id != host.id || association->is_discovery ||
      association->port_index != request.port_index || association->deadline.has_passed(now)) {
    return ConnectRefusal{
        .result = in_connect_data | offsetof(ConnectData, cntlid),
        .cause = fmt::format("host {} has no association with cntlid={}", host.nqn, cntlid)};
  }
  // The queue of a host that has a secret claims its qid once it has authenticated.
  const bool is_enabled = association->is_enabled;
  if (!is_enabled || association->has_io_queue(qid) ||
      (host.dhchap_host_secret.empty() && !association->claim_io_queue(qid, now))) {
    return ConnectRefusal{
        .status = CommandStatus::command_sequence_error,
        .cause = fmt::format("host {} cntlid={} qid={}: {}", host.nqn, cntlid, qid,
                             is_enabled ? "the queue is already connected" : "CC.EN is 0")};
  }
  return add_queue(entry->second, qid);
}

Admission AssociationRegistry::add_queue(Entry& entry, uint16_t qid) {
  const size_t worker_index = select_worker(qid, entry.association->port_index);
  ++entry.queue_count;
  count_queue(*entry.association, qid, worker_index, 1);
  return {.association = entry.association, .worker_index = worker_index};
}

void AssociationRegistry::count_queue(const Association& association, uint16_t qid,
                                      size_t worker_index, int delta) {
  queue_count_ += delta;
  queue_count_by_host_[association.host_id] += delta;
  if (queue_count_by_host_[association.host_id] == 0) {
    queue_count_by_host_.erase(association.host_id);
  }
  WorkerLoad& load = worker_loads_[worker_index];
  if (qid == 0) {
    load.admin_queue_count += delta;
  } else {
    load.io_queue_count += delta;
    load.io_queue_count_by_port[association.port_index] += delta;
  }
}

// Balances each port's I/O queues first: by default Linux sends all I/O through one of the ports.
size_t AssociationRegistry::select_worker(uint16_t qid, uint32_t port_index) {
  const auto least_loaded = std::ranges::min_element(worker_loads_, {}, [&](WorkerLoad& load) {
    return std::pair(qid == 0 ? load.admin_queue_count : load.io_queue_count_by_port[port_index],
                     load.io_queue_count);
  });
  return static_cast<size_t>(least_loaded - worker_loads_.begin());
}

uint16_t AssociationRegistry::allocate_cntlid() {
  const size_t first_cntlid = 1 + to_index(options_.slot) * cntlid_count_per_slot;
  uint16_t cntlid = 0;
  do {
    cntlid = static_cast<uint16_t>(first_cntlid + cntlid_sequence_++ % cntlid_count_per_slot);
  } while (entries_.contains(cntlid));
  return cntlid;
}

}  // namespace dyad::nvme
