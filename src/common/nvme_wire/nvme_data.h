// The data that the NVMe commands Identify and Get Log Page return. A field named reservedN or
// unusedN starts at byte N.
#pragma once

#include "common/nvme_wire/nvme.h"

namespace dyad::nvme {

// The low byte of Identify's cdw10.
// Bits of IdentifyController::ctratt.
constexpr uint32_t ctratt_long_host_identifiers = 1U << 0;
constexpr uint32_t ctratt_traffic_based_keep_alive = 1U << 6;

enum class IdentifyCns : uint8_t {
  namespace_data = 0x00,
  controller = 0x01,
  active_namespaces = 0x02,
  namespace_descriptors = 0x03,
  command_set_namespace = 0x05,
  command_set_controller = 0x06,
  namespace_controllers = 0x12,
  subsystem_controllers = 0x13,
};

constexpr uint32_t identify_bytes = 4096;
// The active and the changed namespaces: ascending, and padded with 0.
using NamespaceList = std::array<uint32_t, 1024>;

struct IdentifyController {
  uint16_t vid = 0;
  uint16_t ssvid = 0;
  std::array<char, 20> sn{};
  std::array<char, 40> mn{};
  std::array<char, 8> fr{};
  uint8_t rab = 0;
  std::array<uint8_t, 3> ieee{};
  uint8_t cmic = 0;
  uint8_t mdts = 0;  // The largest transfer is 4 KiB << mdts.
  uint16_t cntlid = 0;
  uint32_t ver = 0;
  Reserved<8> unused84{};
  uint32_t oaes = 0;
  uint32_t ctratt = 0;
  Reserved<11> unused100{};
  uint8_t cntrltype = 0;
  Reserved<144> unused112{};
  uint16_t oacs = 0;
  uint8_t acl = 0;
  uint8_t aerl = 0;
  uint8_t frmw = 0;
  uint8_t lpa = 0;
  uint8_t elpe = 0;
  Reserved<57> unused263{};
  uint16_t kas = 0;
  Reserved<20> unused322{};
  uint8_t anatt = 0;
  uint8_t anacap = 0;
  uint32_t anagrpmax = 0;
  uint32_t nanagrpid = 0;
  Reserved<160> unused352{};
  uint8_t sqes = 0;
  uint8_t cqes = 0;
  uint16_t maxcmd = 0;
  uint32_t nn = 0;
  uint16_t oncs = 0;
  uint16_t fuses = 0;
  uint8_t fna = 0;
  uint8_t vwc = 0;
  Reserved<10> unused526{};
  uint32_t sgls = 0;
  uint32_t mnan = 0;
  Reserved<224> unused544{};
  NqnField subnqn{};
  Reserved<768> reserved1024{};
  uint32_t ioccsz = 0;  // In units of 16 bytes, the command included.
  uint32_t iorcsz = 0;
  uint16_t icdoff = 0;
  uint8_t fcatt = 0;
  uint8_t msdbd = 0;
  Reserved<2292> unused1804{};
};
static_assert(sizeof(IdentifyController) == identify_bytes && WireStruct<IdentifyController>);
static_assert(offsetof(IdentifyController, kas) == 320);
static_assert(offsetof(IdentifyController, sgls) == 536);
static_assert(offsetof(IdentifyController, ioccsz) == 1792);

// The start of the data for IdentifyCns::command_set_controller. 0 means no limit.
struct NvmControllerLimits {
  uint8_t vsl = 0;
  uint8_t wzsl = 0;
  uint8_t wusl = 0;
  uint8_t dmrl = 0;
};

struct LbaFormat {
  uint16_t ms = 0;
  uint8_t lbads = 0;  // A block has 1 << lbads bytes.
  uint8_t rp = 0;
};

struct IdentifyNamespace {
  uint64_t nsze = 0;
  uint64_t ncap = 0;
  uint64_t nuse = 0;
  uint8_t nsfeat = 0;
  uint8_t nlbaf = 0;
  uint8_t flbas = 0;  // Bits 3:0 index `lbaf`.
  Reserved<3> unused27{};
  uint8_t nmic = 0;
  uint8_t rescap = 0;
  uint8_t fpi = 0;
  uint8_t dlfeat = 0;
  uint16_t nawun = 0;
  uint16_t nawupf = 0;
  uint16_t nacwu = 0;
  uint16_t nabsn = 0;
  uint16_t nabo = 0;
  uint16_t nabspf = 0;
  Reserved<18> unused46{};
  uint16_t npwg = 0;
  uint16_t npwa = 0;
  uint16_t npdg = 0;
  uint16_t npda = 0;
  uint16_t nows = 0;
  Reserved<18> unused74{};
  uint32_t anagrpid = 0;
  Reserved<3> unused96{};
  uint8_t nsattr = 0;
  Reserved<4> unused100{};
  std::array<uint8_t, 16> nguid{};
  std::array<uint8_t, 8> eui64{};
  std::array<LbaFormat, 16> lbaf{};
  Reserved<3904> unused192{};
};
static_assert(sizeof(IdentifyNamespace) == identify_bytes && WireStruct<IdentifyNamespace>);
static_assert(offsetof(IdentifyNamespace, anagrpid) == 92);
static_assert(offsetof(IdentifyNamespace, lbaf) == 128);

enum class NamespaceIdType : uint8_t { nguid = 2, uuid = 3 };

// A namespace identification descriptor with a 16-byte identifier.
struct NamespaceDescriptor {
  NamespaceIdType nidt = NamespaceIdType::uuid;
  uint8_t nidl = 16;
  Reserved<2> reserved2{};
  std::array<uint8_t, 16> nid{};
};

enum class LogId : uint8_t {
  supported_logs = 0x00,
  error_information = 0x01,
  health = 0x02,
  firmware_slots = 0x03,
  changed_namespaces = 0x04,
  command_effects = 0x05,
  ana = 0x0C,
  discovery = 0x70,
  reservation_notification = 0x80,
};

// Returns a Get Log Page command that unmasks the log's event. `length_bytes` is a multiple of 4.
constexpr Command make_get_log_page(LogId log, uint32_t length_bytes, uint64_t offset_bytes = 0) {
  const uint32_t last_dword = length_bytes / 4 - 1;
  return {.opcode = static_cast<uint8_t>(AdminOpcode::get_log_page),
          .nsid = broadcast_nsid,
          .sgl = {.length = length_bytes},
          .cdw10 = last_dword << 16 | static_cast<uint32_t>(log),
          .cdw11 = last_dword >> 16,
          .cdw12 = static_cast<uint32_t>(offset_bytes),
          .cdw13 = static_cast<uint32_t>(offset_bytes >> 32)};
}

enum class AnaState : uint8_t {
  optimized = 0x1,
  non_optimized = 0x2,
  inaccessible = 0x3,
  persistent_loss = 0x4,
  change = 0xF,
};

// The ANA log is this header, then `ngrps` descriptors, each followed by `nnsids` 32-bit NSIDs.
struct AnaLogHeader {
  uint64_t chgcnt = 0;
  uint16_t ngrps = 0;
  Reserved<6> reserved10{};
};

struct AnaGroupDescriptor {
  uint32_t grpid = 0;
  uint32_t nnsids = 0;
  uint64_t chgcnt = 0;
  AnaState state = AnaState::inaccessible;
  Reserved<15> reserved17{};
};
static_assert(sizeof(AnaLogHeader) == 16 && sizeof(AnaGroupDescriptor) == 32);

struct FirmwareSlotLog {
  uint8_t afi = 0;
  Reserved<7> reserved1{};
  std::array<std::array<char, 8>, 7> frs{};
  Reserved<448> reserved64{};
};
static_assert(sizeof(FirmwareSlotLog) == 512);

// Both arrays are indexed by opcode.
struct CommandEffectsLog {
  std::array<uint32_t, 256> acs{};
  std::array<uint32_t, 256> iocs{};
  Reserved<2048> reserved2048{};
};

// The discovery log is this header, then `numrec` entries.
struct DiscoveryLogHeader {
  uint64_t genctr = 0;
  uint64_t numrec = 0;
  uint16_t recfmt = 0;
  Reserved<1006> reserved18{};
};

constexpr uint8_t transport_type_tcp = 3;
enum class AddressFamily : uint8_t { ipv4 = 1, ipv6 = 2 };
constexpr uint8_t subsystem_type_nvm = 2;

struct DiscoveryLogEntry {
  uint8_t trtype = transport_type_tcp;
  AddressFamily adrfam = AddressFamily::ipv4;
  uint8_t subtype = subsystem_type_nvm;
  uint8_t treq = 0;
  uint16_t portid = 0;
  uint16_t cntlid = dynamic_cntlid;
  uint16_t asqsz = 0;
  Reserved<22> unused10{};
  std::array<char, 32> trsvcid{};
  Reserved<192> reserved64{};
  NqnField subnqn{};
  std::array<char, 256> traddr{};
  Reserved<256> tsas{};
};
static_assert(sizeof(DiscoveryLogHeader) == 1024 && sizeof(DiscoveryLogEntry) == 1024);

}  // namespace dyad::nvme
