// The declared volumes, hosts, host groups and schedules of an array (docs/configuration.md).
// Objects refer to each other by name, so a declaration fits any array. It holds no secret.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/base/limits.h"
#include "common/config/array_config.h"

namespace dyad {

// Later releases must read each earlier version.
constexpr uint64_t declaration_version = 1;
// Of a file, and of its JSON form. The largest array needs about 40 MiB with the longest names.
constexpr size_t max_declaration_bytes = 64 * mib;

struct ObjectDeclaration {
  std::string name;
  // The line of each key in the source file. The entry of "name" stands for an absent one.
  std::map<std::string, uint64_t> lines;
};

struct VolumeDeclaration : ObjectDeclaration {
  std::string renamed_from;
  uint64_t size_bytes = 0;
  uint64_t block_bytes = sector_bytes;
  uint64_t max_iops = 0;  // 0: no limit.
  uint64_t max_bytes_per_second = 0;
};

// What a host and a host group have in common.
struct MappingDeclaration : ObjectDeclaration {
  std::vector<std::string> volumes;
  std::vector<std::string> read_only_volumes;
  std::map<std::string, uint64_t> luns;  // As get_host_visible_lun returns them.
};

struct HostDeclaration : MappingDeclaration {
  std::string nqn;
  std::string iqn;
  std::string all_volumes;  // Empty, "read-write" or "read-only".
  bool skip_relogin_delay = false;
  bool requires_chap = false;
  bool requires_dhchap = false;
};

struct GroupDeclaration : MappingDeclaration {
  std::vector<std::string> hosts;
};

struct ScheduleDeclaration : ObjectDeclaration {
  std::vector<std::string> volumes;
  uint64_t interval_seconds = 0;
  uint64_t retention_seconds = 0;
  bool locked = false;
};

struct Declaration {
  uint64_t version = 0;
  std::string source;  // Names the file in errors.
  std::vector<VolumeDeclaration> volumes;
  std::vector<HostDeclaration> hosts;
  std::vector<GroupDeclaration> host_groups;
  std::vector<ScheduleDeclaration> schedules;
};

Declaration export_declaration(const wire::ArrayConfig& config);

// Checks what does not depend on an array. The edits in common/config check the values.
Status validate_declaration(const Declaration& declaration);

// Prefixes an error with the file and the line of `key` in `object`.
Status locate_error(const Declaration& declaration, const ObjectDeclaration& object,
                    const std::string& key, const Status& status);

// The inverse of get_host_visible_lun, for a validated LUN.
constexpr uint32_t get_stored_lun(uint64_t visible_lun) { return visible_lun & 0x3fff; }

}  // namespace dyad
