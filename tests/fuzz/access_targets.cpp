#include <absl/strings/ascii.h>

#include "common/base/check.h"
#include "common/config/certificates.h"
#include "common/config/credentials.h"
#include "controller/management/api/syslog_format.h"
#include "fuzz/targets.h"
#include "support/audit_table.h"
#include "support/host_group_edits.h"
#include "support/saved_cache.h"

namespace dyad::fuzz {

// Any stored entry gives exactly one syslog frame, of printable ASCII. A URL survives formatting.
bool fuzz_audit_entry(Input& input) {
  AuditTable table;
  wire::AuditEntry original;
  original.set_token_name("alice");
  original.set_request("DELETE /v1/volumes/ledger");
  append_audit_entry(table.config, original);
  table.commit_entries();
  RecordPage page = table.read_page();
  auto& [key, value] = page.records.front();
  key = input.mutate_message(key);
  value = input.mutate_message(value);
  const wire::AuditEntry entry = decode_audit_records(page).front();
  const std::string frame = api::format_syslog_frame(table.config, entry);
  CHECK(std::ranges::all_of(frame, absl::ascii_isprint));
  CHECK_EQ(std::stoul(frame), frame.size() - frame.find(' ') - 1);

  const auto server = api::parse_syslog_url(input.mutate_message(
      input.choose_value({"tls://logs.example.com", "tls://[::1]:6514", "tls://127.0.0.1:1"})));
  CHECK(server.ok() || input.get_mutation_count() > 0);
  CHECK(!server.ok() ||
        api::parse_syslog_url(api::format_syslog_url(*server))->SerializeAsString() ==
            server->SerializeAsString());
  return server.ok() && entry.request() == original.request();
}

// Whatever is accepted survives the conversion to PEM, and intact files are accepted.
bool fuzz_certificate(Input& input) {
  static const wire::AccessConfig access = generate_credentials({})->access;
  const auto chain = parse_certificates(input.mutate_message(access.certificate_pem()));
  const auto key = parse_private_key(input.mutate_message(access.private_key_pem()));
  const bool is_accepted =
      chain.ok() && key.ok() && check_server_chain(*chain, *key, absl::FromUnixSeconds(1)).ok();
  CHECK(is_accepted || input.get_mutation_count() > 0);
  if (is_accepted) {
    CHECK(format_pem(parse_certificates(format_pem(*chain)).value()) == format_pem(*chain));
    CHECK(parse_private_key(format_pem(*key)).ok());
  }
  return is_accepted;
}

// Host groups that pass validation stay valid through each edit, and no LUN moves.
bool fuzz_host_groups(Input& input) {
  wire::ArrayConfig config = make_group_test_config();
  CHECK(create_host_group(config, "group0", {"host0", "host1"}).ok());
  CHECK(map_group_volumes(config, "group0", {"vol1", "vol2"}, /*is_read_only=*/false).ok());
  wire::HostGroupConfig& group = *config.mutable_host_groups(0);
  for (wire::GroupMapping& mapping : *group.mutable_mappings()) {
    mapping.set_volume_id(input.mutate_number(mapping.volume_id()));
    mapping.set_lun(input.mutate_number(mapping.lun()));
  }
  if (!group.ParseFromString(input.mutate_message(group.SerializeAsString())) ||
      !validate_array_config(config, test_store_drive_bytes).ok() ||
      !reconcile_host_groups(config).ok()) {
    return false;
  }
  for (uint32_t count = input.take_index(32); count > 0; --count) {
    apply_group_test_edit(config, [&](size_t limit) { return input.take_index(limit); });
  }
  return true;
}

// A file with a changed key record is refused. Other damage changes only the blocks that it is in.
bool fuzz_saved_cache(Input& input) {
  constexpr size_t key_record_bytes = 128;
  constexpr size_t block_bytes = 16;
  static const std::string private_key(cache_private_key_bytes, 'k');
  static const std::string cache = make_cache_contents(12 * kib, private_key);
  static const std::string intact_file = save_to_string(cache);
  std::string file = input.mutate_message(intact_file);
  input.mutate_bytes(view_mutable_bytes(file).first(std::min(key_record_bytes, file.size())));
  const StatusOr<std::string> loaded = load_from_string(file, private_key);
  CHECK(loaded.ok() || file != intact_file);
  if (!loaded.ok()) {
    return false;
  }
  CHECK(file.starts_with(intact_file.substr(0, key_record_bytes)));
  for (size_t offset = 0; offset + block_bytes <= loaded->size(); offset += block_bytes) {
    const size_t file_offset = encryption_header_bytes + offset;
    CHECK_EQ(loaded->compare(offset, block_bytes, cache, offset, block_bytes) == 0,
             file.compare(file_offset, block_bytes, intact_file, file_offset, block_bytes) == 0);
  }
  return true;
}

}  // namespace dyad::fuzz
