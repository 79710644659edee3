#include "common/declaration/declaration_file.h"

#include <limits>

#include "common/base/units.h"
#include "common/config/toml_table.h"

namespace dyad {
namespace {

constexpr uint64_t max_toml_integer = std::numeric_limits<int64_t>::max();

// Unlike format_size, it does not round.
std::string format_exact_size(uint64_t byte_count) {
  constexpr auto units = std::to_array<std::pair<uint64_t, std::string_view>>(
      {{tib, "TiB"}, {gib, "GiB"}, {mib, "MiB"}, {1'000'000, "MB"}, {kib, "KiB"}});
  for (const auto& [unit_bytes, suffix] : units) {
    if (byte_count % unit_bytes == 0) {
      return fmt::format("\"{}{}\"", byte_count / unit_bytes, suffix);
    }
  }
  return std::to_string(byte_count);
}

// Each function omits a default value.
class DeclarationWriter {
 public:
  void begin_object(std::string_view kind, const ObjectDeclaration& object) {
    text_ += fmt::format("\n[[{}]]\n", kind);
    write_string("name", object.name);
  }
  void write_literal(std::string_view key, std::string_view literal, bool is_needed = true) {
    text_ += is_needed ? fmt::format("{} = {}\n", key, literal) : "";
  }
  void write_string(std::string_view key, const std::string& value) {
    write_literal(key, format_toml_string(value), !value.empty());
  }
  void write_flag(std::string_view key, bool value) { write_literal(key, "true", value); }
  // A long list has one name on each line, for a readable diff.
  void write_names(std::string_view key, const std::vector<std::string>& names) {
    constexpr size_t max_inline_name_count = 4;
    if (names.size() <= max_inline_name_count) {
      write_literal(key, format_toml_strings(names), !names.empty());
      return;
    }
    write_literal(key, "[");
    for (const std::string& name : names) {
      text_ += fmt::format("  {},\n", format_toml_string(name));
    }
    text_ += "]\n";
  }
  // It ends the object's table.
  void write_mappings(std::string_view kind, const MappingDeclaration& object) {
    write_names("volumes", object.volumes);
    write_names("read_only_volumes", object.read_only_volumes);
    text_ += object.luns.empty() ? "" : fmt::format("[{}.luns]\n", kind);
    for (const auto& [name, lun] : object.luns) {
      write_literal(format_toml_string(name), std::to_string(lun));
    }
  }

  std::string take_text() { return std::move(text_); }

 private:
  std::string text_;
};

void read_object(const TomlTable& table, ObjectDeclaration& object) {
  object.name = table.get_string("name");
  object.lines = table.list_key_lines();
}

void read_mappings(const TomlTable& table, MappingDeclaration& object) {
  read_object(table, object);
  object.volumes = table.get_strings("volumes");
  object.read_only_volumes = table.get_strings("read_only_volumes");
  const TomlTable luns = table.get_table("luns");
  for (const auto& [name, line] : luns.list_key_lines()) {
    object.luns[name] = luns.get_integer(name, 0, std::numeric_limits<uint16_t>::max());
  }
}

uint64_t read_seconds(const TomlTable& table, std::string_view key) {
  const Duration duration = table.get_duration(key);
  if (duration % 1s != 0s) {
    table.reject_value(key, "expected whole seconds");
  }
  return duration / 1s;
}

VolumeDeclaration read_volume(const TomlTable& table) {
  VolumeDeclaration volume;
  read_object(table, volume);
  volume.renamed_from = table.get_string("renamed_from", "");
  volume.size_bytes = table.get_size("size");
  volume.block_bytes = table.get_size("block_size", volume.block_bytes);
  volume.max_iops = table.get_integer("max_iops", 0, max_toml_integer, 0);
  volume.max_bytes_per_second = table.get_size("max_bandwidth", 0);
  return volume;
}

HostDeclaration read_host(const TomlTable& table) {
  HostDeclaration host;
  read_mappings(table, host);
  host.nqn = table.get_string("nqn", "");
  host.iqn = table.get_string("iqn", "");
  host.all_volumes = table.get_string("all_volumes", "");
  host.skip_relogin_delay = table.get_bool("skip_relogin_delay", false);
  host.requires_chap = table.get_bool("requires_chap", false);
  host.requires_dhchap = table.get_bool("requires_dhchap", false);
  return host;
}

GroupDeclaration read_group(const TomlTable& table) {
  GroupDeclaration group;
  read_mappings(table, group);
  group.hosts = table.get_strings("hosts");
  return group;
}

ScheduleDeclaration read_schedule(const TomlTable& table) {
  ScheduleDeclaration schedule;
  read_object(table, schedule);
  schedule.volumes = table.get_strings("volumes");
  schedule.interval_seconds = read_seconds(table, "every");
  schedule.retention_seconds = read_seconds(table, "retain");
  schedule.locked = table.get_bool("locked", false);
  return schedule;
}

template <typename Object>
std::vector<Object> read_objects(const TomlTable& file, std::string_view key,
                                 Object (*read_table)(const TomlTable&)) {
  std::vector<Object> objects;
  std::ranges::transform(file.get_tables(key), std::back_inserter(objects), read_table);
  return objects;
}

}  // namespace

std::string format_declaration(const Declaration& declaration) {
  DeclarationWriter writer;
  writer.write_literal("version", std::to_string(declaration.version));
  for (const VolumeDeclaration& volume : declaration.volumes) {
    writer.begin_object("volume", volume);
    writer.write_string("renamed_from", volume.renamed_from);
    writer.write_literal("size", format_exact_size(volume.size_bytes));
    writer.write_literal("block_size", std::to_string(volume.block_bytes),
                         volume.block_bytes != sector_bytes);
    writer.write_literal("max_iops", std::to_string(volume.max_iops), volume.max_iops != 0);
    writer.write_literal("max_bandwidth", format_exact_size(volume.max_bytes_per_second),
                         volume.max_bytes_per_second != 0);
  }
  for (const HostDeclaration& host : declaration.hosts) {
    writer.begin_object("host", host);
    writer.write_string("nqn", host.nqn);
    writer.write_string("iqn", host.iqn);
    writer.write_flag("requires_chap", host.requires_chap);
    writer.write_flag("requires_dhchap", host.requires_dhchap);
    writer.write_flag("skip_relogin_delay", host.skip_relogin_delay);
    writer.write_string("all_volumes", host.all_volumes);
    writer.write_mappings("host", host);
  }
  for (const GroupDeclaration& group : declaration.host_groups) {
    writer.begin_object("host_group", group);
    writer.write_names("hosts", group.hosts);
    writer.write_mappings("host_group", group);
  }
  for (const ScheduleDeclaration& schedule : declaration.schedules) {
    writer.begin_object("schedule", schedule);
    writer.write_names("volumes", schedule.volumes);
    writer.write_string("every", format_duration(1s * schedule.interval_seconds));
    writer.write_string("retain", format_duration(1s * schedule.retention_seconds));
    writer.write_flag("locked", schedule.locked);
  }
  return writer.take_text();
}

StatusOr<Declaration> parse_declaration(std::string_view text, const std::string& path) {
  ASSIGN_OR_RETURN(const TomlTable file, TomlTable::parse(text, path));
  Declaration declaration{.version = file.get_integer("version", 1, max_toml_integer),
                          .source = path};
  if (const Status status = validate_declaration(declaration); !status.ok()) {
    file.reject_value("version", get_message(status));
  }
  declaration.volumes = read_objects(file, "volume", read_volume);
  declaration.hosts = read_objects(file, "host", read_host);
  declaration.host_groups = read_objects(file, "host_group", read_group);
  declaration.schedules = read_objects(file, "schedule", read_schedule);
  RETURN_IF_ERROR(file.validate());
  RETURN_IF_ERROR(validate_declaration(declaration));
  return declaration;
}

}  // namespace dyad
