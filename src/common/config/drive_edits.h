// The life of the store's drives in the configuration, as pure edits. One that fails changes
// nothing.
//
//   in use -> failed (fail_drive) -> in use, with the next incarnation (replace_drive)
//
// Each partition has an upper bound of the columns that any of its data lacks. These edits raise
// it, and only the partition's holder lowers it. So no edit but abandon_drives can take the last
// copy of anything (S10).
#pragma once

#include <chrono>
#include "common/config/store_config.h"
#include "common/format/drive_mask.h"

namespace dyad {

// Fails with kFailedPrecondition below format level 4.
Status check_store_exists(const wire::ArrayConfig& config);

DriveMask select_failed_drives(const wire::StoreConfig& store);
// Returns a predicate such as "has failed", for a drive that is out of use.
std::string_view describe_failure(const wire::DriveConfig& drive);
// Returns how many more devices the least protected data can lose, if the `unavailable` drives are
// lost too. It is negative if some data needs one of those.
int count_tolerated_failures(const wire::StoreConfig& store, DriveMask unavailable);
// Returns whether any partition has yet to restore its protection.
bool is_rebuilding(const wire::StoreConfig& store);
bool is_degraded(const wire::PartitionConfig& partition);

// `unavailable` has the drives that do not answer at present. Those of the same device fail too.
// Failing a failed drive does nothing.
Status fail_drive(wire::ArrayConfig& config, uint32_t drive_index, DriveMask unavailable);
// Gives up whatever the failed drive holds.
Status replace_drive(wire::ArrayConfig& config, uint32_t drive_index, DriveMask unavailable);

// Fails `drives`, and gives up their contents although data needs them. That data is then lost,
// instead of awaited. `dead_drives` has those that fail or hang at present.
Status abandon_drives(wire::ArrayConfig& config, DriveMask drives, DriveMask dead_drives);

constexpr std::chrono::days scrub_interval{14};

// Does nothing while a scrub is running.
Status start_scrub(wire::ArrayConfig& config);
bool is_scrubbing(const wire::StoreConfig& store);
// Of the partitions that have finished the latest scrub.
wire::ScrubConfig sum_scrub_results(const wire::StoreConfig& store);

}  // namespace dyad
