// A target fails a CHECK if a property does not hold. docs/fuzzing.md lists the properties.
#pragma once

#include <array>

#include "fuzz/input.h"

namespace dyad::fuzz {

// Each returns whether the code under test accepted the input.
bool fuzz_applied_volumes(Input& input);
bool fuzz_maintenance_section(Input& input);
bool fuzz_audit_entry(Input& input);
bool fuzz_backup_stream(Input& input);
bool fuzz_block_map(Input& input);
bool fuzz_cache_file(Input& input);
bool fuzz_certificate(Input& input);
bool fuzz_declaration(Input& input);
bool fuzz_saved_cache(Input& input);
bool fuzz_enclosure_client(Input& input);
bool fuzz_enclosure_server(Input& input);
bool fuzz_host_groups(Input& input);
bool fuzz_host_reservations(Input& input);
bool fuzz_image(Input& input);
bool fuzz_iscsi(Input& input);
bool fuzz_journal(Input& input);
bool fuzz_journal_pool(Input& input);
bool fuzz_journal_stream(Input& input);
bool fuzz_link(Input& input);
bool fuzz_mirror_owner(Input& input);
bool fuzz_mirror_partner(Input& input);
bool fuzz_mirror_session(Input& input);
bool fuzz_nvme(Input& input);
bool fuzz_nvme_authentication(Input& input);
bool fuzz_partition_root(Input& input);
bool fuzz_recovery_record(Input& input);
bool fuzz_snapshot_records(Input& input);
bool fuzz_store_config(Input& input);
bool fuzz_store_copy(Input& input);
bool fuzz_record_set(Input& input);
bool fuzz_stripe_summary(Input& input);

struct Target {
  std::string_view name;
  bool (*run)(Input& input);
};

constexpr std::array all_targets{Target{"applied_volumes", fuzz_applied_volumes},
                                 Target{"maintenance_section", fuzz_maintenance_section},
                                 Target{"audit_entry", fuzz_audit_entry},
                                 Target{"backup_stream", fuzz_backup_stream},
                                 Target{"block_map", fuzz_block_map},
                                 Target{"cache_file", fuzz_cache_file},
                                 Target{"certificate", fuzz_certificate},
                                 Target{"declaration", fuzz_declaration},
                                 Target{"saved_cache", fuzz_saved_cache},
                                 Target{"enclosure_client", fuzz_enclosure_client},
                                 Target{"enclosure_server", fuzz_enclosure_server},
                                 Target{"host_groups", fuzz_host_groups},
                                 Target{"host_reservations", fuzz_host_reservations},
                                 Target{"image", fuzz_image},
                                 Target{"iscsi", fuzz_iscsi},
                                 Target{"journal", fuzz_journal},
                                 Target{"journal_pool", fuzz_journal_pool},
                                 Target{"journal_stream", fuzz_journal_stream},
                                 Target{"link", fuzz_link},
                                 Target{"mirror_owner", fuzz_mirror_owner},
                                 Target{"mirror_partner", fuzz_mirror_partner},
                                 Target{"mirror_session", fuzz_mirror_session},
                                 Target{"nvme", fuzz_nvme},
                                 Target{"nvme_authentication", fuzz_nvme_authentication},
                                 Target{"partition_root", fuzz_partition_root},
                                 Target{"recovery_record", fuzz_recovery_record},
                                 Target{"snapshot_records", fuzz_snapshot_records},
                                 Target{"store_config", fuzz_store_config},
                                 Target{"store_copy", fuzz_store_copy},
                                 Target{"record_set", fuzz_record_set},
                                 Target{"stripe_summary", fuzz_stripe_summary}};

}  // namespace dyad::fuzz
