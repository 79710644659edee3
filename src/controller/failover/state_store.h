#pragma once

#include <vector>

#include "common/config/secret_sealer.h"
#include "common/io/task.h"
#include "controller/failover/array_state.h"
#include "enclosure/client/reservation_client.h"

namespace dyad {

// This controller's copy of the array's state. One operation runs at a time.
class StateStore {
 public:
  // `on_fatal_error` gets kAborted if this boot has been fenced, or the reason why the state cannot
  // be read. The operation then never completes.
  StateStore(Reactor& reactor, const EnclosureAccess& access, VersionRange readable_levels,
             Callback<void(Status)> on_fatal_error);

  // Its config is null until the first successful refresh.
  const ArrayState& get_state() const { return state_; }
  bool is_format_readable() const {
    return readable_levels_.contains(state_.config->format_level());
  }

  // A stale state must be refreshed before it is acted on.
  bool is_stale() const { return is_outcome_unknown_ || announced_generation_ > state_.generation; }
  void note_generation(uint64_t generation) {
    announced_generation_ = std::max(announced_generation_, generation);
  }
  // The state is then stale until a refresh that starts later has succeeded.
  void mark_stale() { note_generation(UINT64_MAX); }

  // An edited configuration needs this before it is stored.
  Status seal_secrets(wire::ArrayConfig& config);

  Task<Status> refresh_state();
  // Fails as ReservationClient::compare_and_swap does, and the state is then stale.
  Task<Status> commit_transaction(const ReservationTransaction& transaction);

  // It may run beside the operations above.
  void read_records(RecordTable table, const RecordRange& range,
                    Callback<void(StatusOr<RecordPage>)> on_done) {
    client_.read_records(table, range, std::move(on_done));
  }

  void reconnect(BootId new_boot_id = 0) { client_.reconnect(new_boot_id); }

  void check_invariants() const;

 private:
  Task<Status> receive_table(StatusOr<TableUpdate> update, const ArrayState& previous);
  // Where `previous` has the same configuration, it is not decoded again.
  Status adopt_table(TableUpdate update, const ArrayState& previous);
  Status check_volumes_kept(const std::map<VolumeId, Reservation>& updates) const;
  Status replace_state(const ArrayState& previous);

  Reactor& reactor_;
  SecretSealer sealer_;
  ReservationClient client_;
  const BootId boot_id_;
  const VersionRange readable_levels_;
  Callback<void(Status)> on_fatal_error_;
  ReservationTable table_;
  ArrayState state_;  // Decoded from table_.
  uint64_t announced_generation_ = 0;
  bool is_outcome_unknown_ = true;
  // The volumes that the last transaction gave up. Losing any other means being fenced. They
  // ascend.
  std::vector<VolumeId> released_volume_ids_;
};

}  // namespace dyad
