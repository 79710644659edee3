// A thin layer over LMDB that adds Status errors, a checksum on each value and reserved space.
#pragma once

#include <absl/functional/function_ref.h>
#include <lmdb.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/file.h"
#include "enclosure/server/directory_entry.h"

namespace dyad::enclosure {

uint32_t compute_record_checksum(Bytes key, Bytes value);

// One thread at a time uses it, and the caller excludes other processes.
class LmdbDatabase {
 public:
  struct Mutation {
    std::string key;
    std::optional<std::string> value;  // nullopt deletes the key, if it exists.
  };

  // Replaces the file at `path` with an empty database.
  static StatusOr<LmdbDatabase> create(const std::string& path);
  // Writes nothing to the file, and fails with kDataLoss if reading it would crash LMDB.
  static StatusOr<LmdbDatabase> open(const std::string& path);

  bool is_in_memory() const { return is_in_memory_; }
  // Durably replaces the file at `path` with this one.
  Status rename_file(const std::string& path);

  // Visits all records in key order, and fails if any is corrupt or missing.
  Status visit_records(absl::FunctionRef<Status(Bytes key, Bytes value)> visitor) const;

  // Applies `mutations` in order, atomically and durably. It fails, and writes nothing, while the
  // file is not the one that the last commit left. After a failure, it can be called again.
  // If `expected_record` is set, the file must also have that record.
  Status commit_mutations(const std::vector<Mutation>& mutations,
                          const Mutation* expected_record = nullptr);

  // Overwrites the old values that remain in free pages. `last_mutations` are those of the last
  // commit. They are applied again, because a changed page keeps old bytes in its unused space.
  Status erase_old_values(const std::vector<Mutation>& last_mutations);

 private:
  using Transaction = std::unique_ptr<MDB_txn, decltype(&mdb_txn_abort)>;

  static StatusOr<LmdbDatabase> open_descriptor(const std::string& path, int flags);
  Status open_environment();
  Status probe_in_child_process();
  Status check_not_overwritten() const;
  uint64_t read_transaction_id() const;
  Status run_transaction(const std::vector<Mutation>& mutations, const Mutation* expected_record);
  Status check_result(int result, std::string_view operation) const;
  StatusOr<Transaction> begin_transaction() const;
  Status apply_mutation(MDB_txn* transaction, const Mutation& mutation);
  StatusOr<std::vector<size_t>> list_free_pages() const;
  void reserve_space();

  std::string path_;
  FileDescriptor file_;
  DirectoryEntry entry_;
  bool is_in_memory_ = false;
  std::unique_ptr<MDB_env, decltype(&mdb_env_close)> environment_{nullptr, mdb_env_close};
  MDB_dbi table_ = 0;
  uint64_t reserved_bytes_ = 0;
  // The file's state after the last successful commit.
  uint64_t transaction_id_ = 0;
  uint64_t file_bytes_ = 0;
};

}  // namespace dyad::enclosure
