#pragma once

#include <absl/container/flat_hash_map.h>

#include "enclosure/server/drive_file.h"
#include "enclosure/server/lmdb_database.h"
#include "enclosure/server/storage.h"
#include "enclosure/server/worker_pool.h"

namespace dyad::enclosure {

// The ReservationStore of the real enclosure. docs/enclosure.md lists its records.
class LmdbStore final : public ReservationStore {
 public:
  // Replaces the file at `path` with an empty store of version 1.
  static Status create(const std::string& path, const MediaIdentity& identity);
  // Verifies all records, and writes nothing.
  static StatusOr<std::unique_ptr<LmdbStore>> open(const std::string& path);
  // Stands for a file that cannot be opened. It fails with `cause` until it gets a snapshot.
  static std::unique_ptr<LmdbStore> make_lost(const std::string& path,
                                              const MediaIdentity& identity, const Status& cause);

  const MediaIdentity& get_identity() const { return identity_; }

  StatusOr<StoredState> load_state() override;
  void commit_update(std::shared_ptr<const StateUpdate> update, Reactor& reactor,
                     Callback<void(Status)> on_done) override;

 private:
  LmdbStore(std::string path, StatusOr<LmdbDatabase> database);
  Status store_update(const StateUpdate& update);
  Status store_snapshot(const StateUpdate& snapshot);

  const std::string path_;
  StatusOr<LmdbDatabase> database_;
  bool is_in_memory_ = false;
  MediaIdentity identity_;
  // The checksums of all records but the digest, by key, as the latest update leaves them.
  absl::flat_hash_map<std::string, uint32_t> record_checksums_;
  uint64_t checksum_sum_ = 0;
  uint64_t stored_run_id_ = 0;  // Of the last run in the file, or 0 at version 1.
  uint32_t format_level_ = 0;
  // An earlier process may have been killed between an activation's commit and its erasure.
  bool may_have_clear_secrets_ = true;
  WorkerPool commit_worker_{1};
};

}  // namespace dyad::enclosure
