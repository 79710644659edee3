#pragma once

#include "enclosure/server/drive_file.h"
#include "enclosure/server/lmdb_database.h"
#include "enclosure/server/storage.h"
#include "enclosure/server/worker_pool.h"

namespace dyad::enclosure {

// The ReservationStore of the real enclosure. docs/enclosure.md lists its records.
class LmdbStore final : public ReservationStore {
 public:
  explicit LmdbStore(LmdbDatabase database);

  // Returns nullopt if the store is empty.
  StatusOr<std::optional<MediaIdentity>> load_identity() const;
  Status store_identity(const MediaIdentity& identity);

  StatusOr<StoredState> load_state() override;
  void commit_update(std::shared_ptr<const StateUpdate> update, Reactor& reactor,
                     Callback<void(Status)> on_done) override;

 private:
  LmdbDatabase database_;
  WorkerPool commit_worker_{1};
};

}  // namespace dyad::enclosure
