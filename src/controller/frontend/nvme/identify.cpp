#include "controller/frontend/nvme/identify.h"

#include "common/nvme_wire/nvme_data.h"
#include "controller/frontend/common/discard_batch.h"
#include "controller/frontend/nvme/notices.h"
#include "controller/frontend/nvme/target_limits.h"

namespace dyad::nvme {
namespace {

// The udev rule in host-settings/ matches this.
constexpr std::string_view model_name = "Dyad";

// Further ranges of one Dataset Management command take further commits.
constexpr uint8_t preferred_range_count = DiscardBatch::max_range_count;

std::string format_serial_number(const Uuid& array_uuid) {
  std::string text;
  for (const uint8_t byte : std::span(array_uuid).first(sizeof(IdentifyController::sn) / 2)) {
    text += fmt::format("{:02x}", byte);
  }
  return text;
}

void add_io_controller_fields(IdentifyController& data, uint32_t transfer_limit_bytes) {
  // Linux reads the largest possible ANA log with one command, and disables ANA if it cannot.
  const auto max_group_count = static_cast<uint32_t>(
      std::min<size_t>(max_volume_count, (transfer_limit_bytes - sizeof(AnaLogHeader)) /
                                             (sizeof(AnaGroupDescriptor) + sizeof(uint32_t))));
  data.cmic = 0b1011;  // Several ports, several controllers, and ANA.
  data.anatt = 10;
  data.anacap = 0b0100'0111;  // Three states; a namespace never changes its group.
  data.anagrpmax = max_volume_count;
  data.nanagrpid = max_group_count;
  data.nn = max_volume_count;
  data.mnan = max_group_count;
  data.acl = 3;
  data.frmw = 0b11;  // One slot, read-only.
  data.lpa |= 0b10;  // The command effects log.
  data.sqes = 0x66;
  data.cqes = 0x44;
  data.oncs = 0b1100;  // Dataset Management and Write Zeroes.
  data.vwc = 0b110;    // No volatile write cache; Flush accepts the broadcast NSID.
  data.ioccsz =
      (uint32_t{sizeof(Command)} + std::min(max_capsule_data_bytes, transfer_limit_bytes)) / 16;
  data.iorcsz = sizeof(Completion) / 16;
  data.msdbd = 1;
}

void add_feature_fields(IdentifyController& data, const Catalog& catalog) {
  if (catalog.has_feature(Feature::compare_and_write)) {
    data.oncs |= 1U << 0;  // Compare.
    data.fuses = 1;        // ACWU is 0: one block is atomic.
  }
  if (catalog.has_feature(Feature::host_reservations)) {
    data.oncs |= 1U << 5;
  }
}

IdentifyController describe_controller(const FrontEndOptions& options,
                                       const Association& association, const Catalog& catalog) {
  IdentifyController data;
  set_text_field(data.sn, format_serial_number(catalog.array_uuid), ' ');
  set_text_field(data.mn, model_name, ' ');
  set_text_field(data.fr, options.firmware_version, ' ');
  set_text_field(data.subnqn, association.is_discovery ? discovery_nqn : catalog.nqn, '\0');
  data.mdts = static_cast<uint8_t>(std::countr_zero(options.transfer_limit_bytes / page_bytes));
  data.cntlid = association.cntlid;
  data.ver = specification_version;
  data.oaes = get_supported_notices(association.is_discovery);
  data.ctratt = ctratt_long_host_identifiers |
                (association.has_traffic_based_keep_alive ? ctratt_traffic_based_keep_alive : 0);
  data.cntrltype = association.is_discovery ? 2 : 1;
  data.lpa = 0b100;  // Log offsets and 32-bit lengths.
  data.kas = 1;
  data.maxcmd = max_queue_depth;
  data.sgls = 1U << 0 | 1U << 20 | 1U << 21;  // Any alignment, offsets and transport descriptors.
  if (!association.is_discovery) {
    add_io_controller_fields(data, options.transfer_limit_bytes);
    add_feature_fields(data, catalog);
  }
  return data;
}

IdentifyNamespace describe_common_capabilities(const Catalog& catalog) {
  IdentifyNamespace data;
  data.nmic = 1;         // Shared between controllers.
  data.dlfeat = 0b1001;  // Deallocated blocks read as zeros, and Write Zeroes may deallocate.
  // Persistence through power loss, all six types, and the current meaning of IEKEY.
  data.rescap = catalog.has_feature(Feature::host_reservations) ? 0xFF : 0;
  return data;
}

IdentifyNamespace describe_namespace(const CatalogVolume& volume, const HostView& view,
                                     const HostSpaceReport& usage) {
  IdentifyNamespace data = describe_common_capabilities(view.get_catalog());
  data.nsze = data.ncap = volume.size_bytes / volume.block_bytes;
  data.nuse = volume.path_state == PathState::inaccessible ? 0 : data.nsze;
  data.nsfeat = 1U << 4;  // The preferred granularities below are valid.
  data.npwg = data.npwa = data.npdg = data.npda = data.nows =
      static_cast<uint16_t>(page_bytes / volume.block_bytes - 1);
  if (volume.is_thin) {
    // THINP and NSABP. Linux takes the physical block size from the atomic write unit.
    data.nsfeat |= 0b11;
    data.nawun = data.nawupf = data.nabsn = data.nabspf = data.npwg;
    if (const auto entry = usage.mapped_bytes_by_volume.find(volume.id);
        entry != usage.mapped_bytes_by_volume.end()) {
      data.nuse = std::min(data.nuse, entry->second / volume.block_bytes);
    }
  }
  data.nsattr = view.is_write_protected(volume) ? 1 : 0;
  data.anagrpid = volume.nsid;
  data.nguid = volume.uuid;
  data.lbaf[0].lbads = static_cast<uint8_t>(std::countr_zero(volume.block_bytes));
  return data;
}

Reply identify_namespace(uint32_t nsid, const HostView& view, const HostSpaceReport& usage,
                         MutableBytes buffer) {
  if (nsid == broadcast_nsid) {
    return reply_with_data(view_struct(describe_common_capabilities(view.get_catalog())), buffer);
  }
  if (nsid == 0 || nsid > max_volume_count) {
    return {.status = CommandStatus::invalid_namespace};
  }
  const CatalogVolume* volume = view.find_volume(nsid);
  return volume == nullptr
             ? reply_with_data({}, buffer)
             : reply_with_data(view_struct(describe_namespace(*volume, view, usage)), buffer);
}

Reply list_namespaces_after(uint32_t nsid, const HostView& view, MutableBytes buffer) {
  if (nsid >= broadcast_nsid - 1) {
    return {.status = CommandStatus::invalid_namespace};
  }
  std::vector<uint32_t> nsids;
  for (const CatalogVolume* volume : view.list_volumes()) {
    if (volume->nsid > nsid) {
      nsids.push_back(volume->nsid);
    }
  }
  return reply_with_data(std::as_bytes(std::span(nsids)), buffer);
}

Reply list_namespace_descriptors(const CatalogVolume* volume, MutableBytes buffer) {
  if (volume == nullptr) {
    return {.status = CommandStatus::invalid_namespace};
  }
  const std::array descriptors{
      NamespaceDescriptor{.nidt = NamespaceIdType::uuid, .nid = volume->uuid},
      NamespaceDescriptor{.nidt = NamespaceIdType::nguid, .nid = volume->uuid}};
  return reply_with_data(view_struct(descriptors), buffer);
}

// Controllers are dynamic, and each one reports only itself.
Reply list_controllers(const Command& command, uint16_t cntlid, bool is_attached,
                       MutableBytes buffer) {
  const std::array<uint16_t, 2> list{1, cntlid};
  const bool is_listed = is_attached && cntlid >= command.cdw10 >> 16;
  return reply_with_data(is_listed ? view_struct(list) : Bytes(), buffer);
}

}  // namespace

Reply execute_identify(const Command& command, const FrontEndOptions& options,
                       const Association& association, const HostView& view, MutableBytes buffer) {
  const auto cns = static_cast<IdentifyCns>(command.cdw10 & 0xFF);
  if (buffer.size() != identify_bytes) {
    return {.status = CommandStatus::invalid_sgl_length};
  }
  if (association.is_discovery && cns != IdentifyCns::controller) {
    return {.status = CommandStatus::invalid_field};
  }
  switch (cns) {
    case IdentifyCns::controller:
      return reply_with_data(
          view_struct(describe_controller(options, association, view.get_catalog())), buffer);
    case IdentifyCns::namespace_data:
      return identify_namespace(command.nsid, view, *options.catalog_source->get_space_report(),
                                buffer);
    case IdentifyCns::active_namespaces:
      return list_namespaces_after(command.nsid, view, buffer);
    case IdentifyCns::namespace_descriptors:
      return list_namespace_descriptors(view.find_volume(command.nsid), buffer);
    case IdentifyCns::namespace_controllers:
      return list_controllers(command, association.cntlid,
                              view.find_volume(command.nsid) != nullptr, buffer);
    case IdentifyCns::subsystem_controllers:
      return list_controllers(command, association.cntlid, /*is_attached=*/true, buffer);
    default:
      break;
  }
  const bool is_nvm_command_set = command.cdw11 >> 24 == 0;
  if (cns == IdentifyCns::command_set_namespace && is_nvm_command_set) {
    return reply_with_data({}, buffer);
  }
  if (cns == IdentifyCns::command_set_controller && is_nvm_command_set) {
    return reply_with_data(view_struct(NvmControllerLimits{.dmrl = preferred_range_count}), buffer);
  }
  return {.status = CommandStatus::invalid_field};
}

}  // namespace dyad::nvme
