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

namespace dyad::enclosure {

// One thread at a time uses it, and the caller excludes other processes.
class LmdbDatabase {
 public:
  struct Mutation {
    std::string key;
    std::optional<std::string> value;  // nullopt deletes the key, if it exists.
  };

  // Creates the file if it is missing.
  static StatusOr<LmdbDatabase> open(const std::string& path);

  bool is_in_memory() const { return is_in_memory_; }
  const std::string& get_path() const { return path_; }

  // Visits all records in key order.
  Status visit_records(absl::FunctionRef<Status(Bytes key, Bytes value)> visitor) const;

  // Applies `mutations` in order, atomically and durably.
  Status commit_mutations(const std::vector<Mutation>& mutations);

 private:
  using Transaction = std::unique_ptr<MDB_txn, decltype(&mdb_txn_abort)>;

  Status check_result(int result, std::string_view operation) const;
  StatusOr<Transaction> begin_transaction() const;
  Status apply_mutation(MDB_txn* transaction, const Mutation& mutation);
  void reserve_space();

  std::string path_;
  FileDescriptor file_;
  bool is_in_memory_ = false;
  std::unique_ptr<MDB_env, decltype(&mdb_env_close)> environment_{nullptr, mdb_env_close};
  MDB_dbi table_ = 0;
  uint64_t reserved_bytes_ = 0;
};

}  // namespace dyad::enclosure
