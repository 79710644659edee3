#pragma once

#include "controller/datapath/assignment/assignment.h"
#include "controller/datapath/backing_store/backing_store.h"
#include "controller/datapath/home/volume_destager.h"

namespace dyad {

// The layout of format levels 1 to 3: each block has a fixed address in the volume's home extents.
class HomeBackingStore final : public BackingStore {
 public:
  HomeBackingStore(HomeContext& context, DestageScheduler& scheduler, VolumeLog& log,
                   const VolumeAssignment& assignment, Callback<void()> on_checkpoint);

  void follow_assignment() override { home_.update_format(); }
  std::unique_ptr<StoreReader> create_reader(StoreReadHandler& handler) override;
  std::unique_ptr<StoreWriter> create_writer(DriveCompletionHandler& handler) override;
  std::unique_ptr<CopySource> create_copy_source() override;
  void set_destage_goal(const DestageGoal& goal) override { destager_.set_goal(goal); }
  DestageHealth get_destage_health() const override { return destager_.get_health(); }
  StoreStatus get_status() const override;

 private:
  HomeStore home_;
  VolumeDestager destager_;
};

}  // namespace dyad
