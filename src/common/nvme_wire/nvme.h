// NVMe commands, completions and properties, as NVMe over Fabrics uses them. Field names are the
// specification's mnemonics.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

#include "common/base/bytes.h"

namespace dyad::nvme {

constexpr std::string_view discovery_nqn = "nqn.2014-08.org.nvmexpress.discovery";
constexpr size_t max_nqn_bytes = 223;
constexpr uint32_t broadcast_nsid = 0xFFFFFFFF;

template <size_t ByteCount>
using Reserved = std::array<uint8_t, ByteCount>;
using NqnField = std::array<char, 256>;

// Stores `text`, truncated if necessary. NQNs are padded with '\0', and ASCII fields with ' '.
template <size_t Size>
void set_text_field(std::array<char, Size>& field, std::string_view text, char padding) {
  field.fill(padding);
  text.copy(field.data(), Size);
}

// Returns the text of `field` without either kind of padding.
template <size_t Size>
std::string_view get_text_field(const std::array<char, Size>& field) {
  const std::string_view text(field.begin(), std::ranges::find(field, '\0'));
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

// Valid on both kinds of queue. The low byte of Command::nsid is then a FabricsType.
constexpr uint8_t fabrics_opcode = 0x7F;

enum class FabricsType : uint8_t { property_set = 0x00, connect = 0x01, property_get = 0x04 };

enum class AdminOpcode : uint8_t {
  get_log_page = 0x02,
  identify = 0x06,
  abort = 0x08,
  set_features = 0x09,
  get_features = 0x0A,
  async_event_request = 0x0C,
  keep_alive = 0x18,
  long_poll = 0xC0,  // Vendor specific: it completes after CDW10 milliseconds.
};

enum class IoOpcode : uint8_t {
  flush = 0x00,
  write = 0x01,
  read = 0x02,
  compare = 0x05,
  write_zeroes = 0x08,
  dataset_management = 0x09,
  reservation_register = 0x0D,
  reservation_report = 0x0E,
  reservation_acquire = 0x11,
  reservation_release = 0x15,
};

enum class FeatureId : uint8_t {
  arbitration = 0x01,
  power_management = 0x02,
  temperature_threshold = 0x04,
  error_recovery = 0x05,
  volatile_write_cache = 0x06,
  queue_count = 0x07,
  write_atomicity = 0x0A,
  async_event_configuration = 0x0B,
  keep_alive_timer = 0x0F,
  host_identifier = 0x81,
  reservation_notification_mask = 0x82,
  reservation_persistence = 0x83,
};

// The status code type in bits 10:8, and the status code in bits 7:0.
enum class CommandStatus : uint16_t {
  success = 0x000,
  invalid_opcode = 0x001,
  invalid_field = 0x002,
  internal_error = 0x006,
  abort_requested = 0x007,
  failed_fused_command = 0x009,
  missing_fused_command = 0x00A,
  invalid_namespace = 0x00B,
  command_sequence_error = 0x00C,
  invalid_sgl_length = 0x00F,
  invalid_sgl_type = 0x011,
  atomic_write_unit_exceeded = 0x014,
  invalid_sgl_offset = 0x016,
  host_identifier_inconsistent_format = 0x018,
  transient_transport_error = 0x022,
  namespace_write_protected = 0x020,
  lba_out_of_range = 0x080,
  capacity_exceeded = 0x081,
  namespace_not_ready = 0x082,
  reservation_conflict = 0x083,
  async_event_limit_exceeded = 0x105,
  invalid_log_page = 0x109,
  feature_not_saveable = 0x10D,
  feature_not_changeable = 0x10E,
  connect_incompatible_format = 0x180,
  connect_controller_busy = 0x181,
  connect_invalid_parameters = 0x182,
  connect_invalid_host = 0x184,
  write_fault = 0x280,
  unrecovered_read_error = 0x281,
  compare_failure = 0x285,
  internal_path_error = 0x300,
  ana_persistent_loss = 0x301,
  ana_inaccessible = 0x302,
  ana_transition = 0x303,
};

constexpr bool is_path_error(CommandStatus status) {
  return (static_cast<uint16_t>(status) & 0x700) == 0x300;
}

enum class SglType : uint8_t {
  in_capsule = 0x01,  // `address` is an offset into the capsule's data.
  transport = 0x5A,   // The data moves in C2HData or H2CData PDUs.
};

struct SglDescriptor {
  uint64_t address = 0;
  uint32_t length = 0;
  Reserved<3> reserved{};
  SglType type = SglType::transport;
};

constexpr uint8_t command_flag_sgl = 0x40;
constexpr uint8_t command_flag_fused_first = 0x01;
constexpr uint8_t command_flag_fused_second = 0x02;
constexpr uint8_t command_flags_fused = command_flag_fused_first | command_flag_fused_second;

struct Command {
  uint8_t opcode = 0;
  uint8_t flags = command_flag_sgl;
  uint16_t cid = 0;
  uint32_t nsid = 0;
  Reserved<16> reserved{};
  SglDescriptor sgl;
  uint32_t cdw10 = 0;
  uint32_t cdw11 = 0;
  uint32_t cdw12 = 0;
  uint32_t cdw13 = 0;
  uint32_t cdw14 = 0;
  uint32_t cdw15 = 0;

  FabricsType get_fabrics_type() const { return static_cast<FabricsType>(nsid & 0xFF); }

  // For Read, Write and Write Zeroes. `block_count` is 1 to 65,536.
  uint64_t get_first_block() const { return uint64_t{cdw11} << 32 | cdw10; }
  uint32_t get_block_count() const { return (cdw12 & 0xFFFF) + 1; }
  void set_block_range(uint64_t first_block, uint32_t block_count) {
    cdw10 = static_cast<uint32_t>(first_block);
    cdw11 = static_cast<uint32_t>(first_block >> 32);
    cdw12 = (cdw12 & 0xFFFF0000) | (block_count - 1);
  }
};
static_assert(sizeof(Command) == 64);

constexpr uint32_t force_unit_access = 1U << 30;   // Read and Write, cdw12.
constexpr uint32_t dataset_deallocate = 1U << 2;   // Dataset Management, cdw11.
constexpr uint32_t retain_async_event = 1U << 15;  // Get Log Page, cdw10.

struct DatasetRange {
  uint32_t attributes = 0;
  uint32_t block_count = 0;
  uint64_t first_block = 0;
};

struct Completion {
  uint64_t result = 0;
  uint16_t sqhd = 0;
  uint16_t sqid = 0;
  uint16_t cid = 0;
  uint16_t status_field = 0;

  CommandStatus get_status() const { return static_cast<CommandStatus>(status_field >> 1 & 0x7FF); }
  bool has_do_not_retry() const { return (status_field & 0x8000) != 0; }
  void set_status(CommandStatus status, bool do_not_retry) {
    status_field =
        static_cast<uint16_t>(static_cast<uint16_t>(status) << 1 | (do_not_retry ? 0x8000 : 0));
  }
};
static_assert(sizeof(Completion) == 16);

// Bits of IdentifyController::oaes and of the Asynchronous Event Configuration feature.
constexpr uint32_t event_mask_namespace_change = 1U << 8;
constexpr uint32_t event_mask_ana_change = 1U << 11;
constexpr uint32_t event_mask_discovery_change = 1U << 31;

// Results of an Asynchronous Event Request: log page << 16 | information << 8 | type.
constexpr uint32_t event_namespace_change = 0x040002;
constexpr uint32_t event_ana_change = 0x0C0302;
constexpr uint32_t event_discovery_change = 0x70F002;
constexpr uint32_t event_reservation_log = 0x800006;

constexpr uint8_t connect_disable_flow_control = 1U << 2;  // ConnectCommand::cattr.
constexpr uint16_t dynamic_cntlid = 0xFFFF;
constexpr uint16_t max_cntlid = 0xFFEF;

// Converts to and from Command with std::bit_cast. The result of a successful Connect is the
// CNTLID.
struct ConnectCommand {
  uint8_t opcode = fabrics_opcode;
  uint8_t flags = command_flag_sgl;
  uint16_t cid = 0;
  FabricsType fctype = FabricsType::connect;
  Reserved<19> reserved5{};
  SglDescriptor sgl;
  uint16_t recfmt = 0;
  uint16_t qid = 0;
  uint16_t sqsize = 0;  // The entry count minus 1.
  uint8_t cattr = 0;
  uint8_t reserved47 = 0;
  uint32_t kato_ms = 0;
  Reserved<12> reserved52{};
};
static_assert(sizeof(ConnectCommand) == sizeof(Command));

struct ConnectData {
  std::array<uint8_t, 16> hostid{};
  uint16_t cntlid = dynamic_cntlid;
  Reserved<238> reserved18{};
  NqnField subnqn{};
  NqnField hostnqn{};
  Reserved<256> reserved768{};
};
static_assert(sizeof(ConnectData) == 1024);

enum class Property : uint32_t { cap = 0x00, vs = 0x08, cc = 0x14, csts = 0x1C };

constexpr uint32_t cc_enable = 1U << 0;
constexpr uint32_t cc_shutdown_mask = 3U << 14;
constexpr uint32_t cc_queue_entry_sizes = 6U << 16 | 4U << 20;
constexpr uint32_t csts_ready = 1U << 0;
constexpr uint32_t csts_shutdown_complete = 2U << 2;

// Property Get and Property Set. Converts to and from Command with std::bit_cast.
struct PropertyCommand {
  uint8_t opcode = fabrics_opcode;
  uint8_t flags = command_flag_sgl;
  uint16_t cid = 0;
  FabricsType fctype = FabricsType::property_get;
  Reserved<19> reserved5{};
  SglDescriptor sgl;
  uint8_t attrib = 0;  // 0: 4 bytes; 1: 8 bytes.
  Reserved<3> reserved41{};
  Property offset = Property::cap;
  uint64_t value = 0;
  Reserved<8> reserved56{};
};
static_assert(sizeof(PropertyCommand) == sizeof(Command));

}  // namespace dyad::nvme
