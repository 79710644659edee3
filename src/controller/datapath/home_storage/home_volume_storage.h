#pragma once

#include "controller/datapath/assignment/assignment.h"
#include "controller/datapath/backing_store/volume_storage.h"
#include "controller/datapath/destage/destage_scheduler.h"
#include "controller/datapath/home/home_context.h"
#include "controller/datapath/journal/ring_space.h"
#include "controller/datapath/journal_pool/journal_pool.h"

namespace dyad {

// A volume's home extents, and its journal in its own ring or in the shard's pool.
class HomeVolumeStorage final : public VolumeStorage {
 public:
  // `pool` is null while the assignments have none.
  HomeVolumeStorage(HomeContext& context, DestageScheduler& scheduler,
                    const std::unique_ptr<JournalPool>& pool, VolumeLog& log,
                    const VolumeAssignment& assignment, std::function<void()> on_progress);

  std::unique_ptr<BackingStore> create_store(Callback<void()> on_checkpoint) override;
  std::unique_ptr<JournalSink> create_journal_sink(Lsn start_lsn) override;
  std::unique_ptr<JournalReader> create_journal_reader() override;
  Lsn get_urgent_lsn() const override;
  bool trim_journal() override { return ring_space_.trim(); }

 private:
  HomeContext& context_;
  DestageScheduler& scheduler_;
  const std::unique_ptr<JournalPool>& pool_;
  VolumeLog& log_;
  const VolumeAssignment& assignment_;
  std::function<void()> on_progress_;
  RingSpace ring_space_;
};

}  // namespace dyad
