#include "controller/frontend/nvme/log_pages.h"

#include "common/nvme_wire/nvme_data.h"
#include "controller/frontend/nvme/supported_commands.h"

namespace dyad::nvme {
namespace {

using LogBytes = std::vector<std::byte>;

constexpr size_t max_ana_log_bytes =
    sizeof(AnaLogHeader) + max_volume_count * (sizeof(AnaGroupDescriptor) + sizeof(uint32_t));
constexpr size_t error_log_bytes = 64;
constexpr uint16_t admin_queue_depth = 32;

template <WireStruct T>
void append_to_log(LogBytes& log, const T& value) {
  const Bytes bytes = view_struct(value);
  log.insert(log.end(), bytes.begin(), bytes.end());
}

AnaState to_ana_state(PathState state) {
  switch (state) {
    case PathState::optimized:
      return AnaState::optimized;
    case PathState::non_optimized:
      return AnaState::non_optimized;
    case PathState::inaccessible:
      break;
  }
  return AnaState::inaccessible;
}

// Each namespace is alone in a group whose ID is its NSID.
LogBytes build_ana_log(const HostView& view, uint64_t change_count, bool omits_nsids) {
  const std::vector<const CatalogVolume*> volumes = view.list_volumes();
  LogBytes log;
  append_to_log(
      log, AnaLogHeader{.chgcnt = change_count, .ngrps = static_cast<uint16_t>(volumes.size())});
  for (const CatalogVolume* volume : volumes) {
    append_to_log(log, AnaGroupDescriptor{.grpid = volume->nsid,
                                          .nnsids = omits_nsids ? 0U : 1U,
                                          .state = to_ana_state(volume->path_state)});
    if (!omits_nsids) {
      append_to_log(log, volume->nsid);
    }
  }
  return log;
}

LogBytes build_discovery_log(const Catalog& catalog, uint64_t generation) {
  constexpr uint8_t can_disable_flow_control = 1U << 2;
  const auto& portals = catalog.nvme_portals;
  LogBytes log;
  append_to_log(log, DiscoveryLogHeader{.genctr = generation,
                                        .numrec = portals[0].size() + portals[1].size()});
  uint16_t port_id = 0;
  for (const std::vector<Endpoint>& slot_portals : portals) {
    for (const Endpoint& portal : slot_portals) {
      const bool is_ipv6 = portal.host.find(':') != std::string::npos;
      DiscoveryLogEntry entry{.adrfam = is_ipv6 ? AddressFamily::ipv6 : AddressFamily::ipv4,
                              .treq = can_disable_flow_control,
                              .portid = ++port_id,
                              .asqsz = admin_queue_depth};
      set_text_field(entry.trsvcid, std::to_string(portal.port), ' ');
      set_text_field(entry.subnqn, catalog.nqn, '\0');
      set_text_field(entry.traddr, portal.host, ' ');
      append_to_log(log, entry);
    }
  }
  return log;
}

std::array<uint32_t, 256> build_supported_logs() {
  std::array<uint32_t, 256> log{};
  for (const LogId id : {LogId::supported_logs, LogId::error_information, LogId::health,
                         LogId::firmware_slots, LogId::changed_namespaces, LogId::command_effects,
                         LogId::ana, LogId::reservation_notification}) {
    log[static_cast<size_t>(id)] = 1;
  }
  return log;
}

// Volumes have no wear or temperature. The management API reports the array's health.
std::array<uint64_t, 64> build_health_log(const IoCounters& counters) {
  constexpr uint64_t data_unit_bytes = 512'000;
  std::array<uint64_t, 64> log{};
  log[0] = 100U << 24;  // Available Spare, in percent.
  // Four 128-bit counters start at byte 32.
  log[4] = divide_round_up(counters.reads.byte_count.load(), data_unit_bytes);
  log[6] = divide_round_up(counters.writes.byte_count.load(), data_unit_bytes);
  log[8] = counters.reads.command_count;
  log[10] = counters.writes.command_count;
  return log;
}

FirmwareSlotLog build_firmware_log(std::string_view firmware_version) {
  FirmwareSlotLog log{.afi = 1};
  set_text_field(log.frs[0], firmware_version, ' ');
  return log;
}

CommandEffectsLog build_effects_log(const Catalog& catalog) {
  constexpr uint32_t is_supported = 1U << 0;
  constexpr uint32_t changes_blocks = 1U << 1;
  CommandEffectsLog log;
  for (const AdminOpcode opcode : admin_opcodes) {
    log.acs[static_cast<size_t>(opcode)] = is_supported;
  }
  for (size_t opcode = 0; opcode < log.iocs.size(); ++opcode) {
    log.iocs[opcode] =
        is_opcode_supported(static_cast<IoOpcode>(opcode), catalog) ? is_supported : 0;
  }
  for (const IoOpcode opcode : io_opcodes) {
    const bool is_write = opcode != IoOpcode::read && opcode != IoOpcode::flush;
    log.iocs[static_cast<size_t>(opcode)] = is_supported | (is_write ? changes_blocks : 0);
  }
  return log;
}

}  // namespace

struct LogPages::LogRead {
  uint64_t offset_bytes = 0;
  MutableBytes buffer;
  bool retains_event = false;
  bool omits_nsids = false;

  // Replies from a log of `log_bytes` that starts with `content` and continues with zeros.
  Reply copy_from(Bytes content, size_t log_bytes) const {
    if (offset_bytes > log_bytes) {
      return {.status = CommandStatus::invalid_field};
    }
    return reply_with_data(content.subspan(std::min<size_t>(offset_bytes, content.size())), buffer);
  }
  Reply copy_from(Bytes log) const { return copy_from(log, log.size()); }

  bool clears_event(const Reply& reply) const { return reply.has_data && !retains_event; }
};

LogPages::LogPages(HostView view, Notices& notices, bool is_discovery,
                   std::string_view firmware_version, const InitiatorId& initiator)
    : view_(std::move(view)),
      notices_(notices),
      is_discovery_(is_discovery),
      firmware_version_(firmware_version),
      reservation_log_(initiator) {}

void LogPages::update_view(HostView view) {
  NsidSet changed_nsids;
  bool has_ana_change = false;
  for (const CatalogVolume* volume : view.list_volumes()) {
    const CatalogVolume* previous = view_.find_volume(volume->nsid);
    const bool is_new = previous == nullptr || previous->id != volume->id;
    changed_nsids[volume->nsid] =
        is_new || previous->size_bytes != volume->size_bytes ||
        previous->is_thin != volume->is_thin ||
        view_.is_write_protected(*previous) != view.is_write_protected(*volume);
    has_ana_change |= is_new || previous->path_state != volume->path_state;
    if (!is_new && !is_discovery_ && reservation_log_.record_change(*previous, *volume)) {
      notices_.raise_notice(reservation_log_notice);
    }
  }
  for (const CatalogVolume* previous : view_.list_volumes()) {
    if (view.find_volume(previous->nsid) == nullptr) {
      changed_nsids.set(previous->nsid);
      has_ana_change = true;
    }
  }

  if (changed_nsids.any()) {
    changed_nsids_ |= changed_nsids;
    notices_.raise_notice(event_mask_namespace_change);
  }
  if (has_ana_change) {
    ++ana_change_count_;
    notices_.raise_notice(event_mask_ana_change);
  }
  if (view.get_catalog().nvme_portals != view_.get_catalog().nvme_portals) {
    ++discovery_generation_;
    notices_.raise_notice(event_mask_discovery_change);
  }
  view_ = std::move(view);
}

Reply LogPages::execute_get_log_page(const Command& command, const IoCounters& counters,
                                     MutableBytes buffer) {
  const auto id = static_cast<LogId>(command.cdw10 & 0xFF);
  const uint64_t dword_count = uint64_t{command.cdw11 << 16 | command.cdw10 >> 16} + 1;
  const LogRead read{.offset_bytes = uint64_t{command.cdw13} << 32 | command.cdw12,
                     .buffer = buffer,
                     .retains_event = (command.cdw10 & retain_async_event) != 0,
                     .omits_nsids = (command.cdw10 >> 8 & 1) != 0};
  if (dword_count * 4 != buffer.size()) {
    return {.status = CommandStatus::invalid_sgl_length};
  }
  if (read.offset_bytes % 4 != 0) {
    return {.status = CommandStatus::invalid_field};
  }
  if (is_discovery_ != (id == LogId::discovery)) {
    return {.status = CommandStatus::invalid_log_page};
  }
  switch (id) {
    case LogId::supported_logs:
      return read.copy_from(view_struct(build_supported_logs()));
    case LogId::error_information:
      return read.copy_from({}, error_log_bytes);
    case LogId::health:
      return read.copy_from(view_struct(build_health_log(counters)));
    case LogId::firmware_slots:
      return read.copy_from(view_struct(build_firmware_log(firmware_version_)));
    case LogId::command_effects:
      return read.copy_from(view_struct(build_effects_log(view_.get_catalog())));
    case LogId::changed_namespaces:
      return read_changed_namespaces(read);
    case LogId::ana:
      return read_ana_log(read);
    case LogId::discovery:
      return read_discovery_log(read);
    case LogId::reservation_notification:
      return read_reservation_log(read);
  }
  return {.status = CommandStatus::invalid_log_page};
}

Reply LogPages::read_ana_log(const LogRead& read) {
  if (!ana_snapshot_ || ana_snapshot_->next_offset_bytes != read.offset_bytes) {
    ana_snapshot_ = AnaSnapshot{.view = view_, .change_count = ana_change_count_};
  }
  AnaSnapshot& snapshot = *ana_snapshot_;
  snapshot.next_offset_bytes = read.offset_bytes + read.buffer.size();
  if (read.offset_bytes == 0) {
    reported_ana_change_count_ = snapshot.change_count;
  }
  const Reply reply = read.copy_from(
      build_ana_log(snapshot.view, snapshot.change_count, read.omits_nsids), max_ana_log_bytes);
  if (read.clears_event(reply)) {
    notices_.unmask_notice(event_mask_ana_change, reported_ana_change_count_ == ana_change_count_);
  }
  return reply;
}

Reply LogPages::read_changed_namespaces(const LogRead& read) {
  LogBytes log;
  for (uint32_t nsid = 1; nsid < changed_nsids_.size(); ++nsid) {
    if (changed_nsids_[nsid]) {
      append_to_log(log, nsid);
    }
  }
  const Reply reply = read.copy_from(log, sizeof(NamespaceList));
  if (read.clears_event(reply)) {
    changed_nsids_.reset();
    notices_.unmask_notice(event_mask_namespace_change, true);
  }
  return reply;
}

Reply LogPages::read_discovery_log(const LogRead& read) {
  const Reply reply =
      read.copy_from(build_discovery_log(view_.get_catalog(), discovery_generation_));
  if (read.clears_event(reply)) {
    notices_.unmask_notice(event_mask_discovery_change, read.offset_bytes == 0);
  }
  return reply;
}

Reply LogPages::read_reservation_log(const LogRead& read) {
  const Reply reply = read.copy_from(view_struct(reservation_log_.take_notification()));
  if (read.clears_event(reply)) {
    notices_.unmask_notice(reservation_log_notice, reservation_log_.is_empty());
  }
  return reply;
}

}  // namespace dyad::nvme
