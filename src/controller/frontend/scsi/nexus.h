// The device server for one I_T nexus. It knows nothing of the transport.
//
// Invariants:
// - Each task that it executes gets exactly one complete_task, possibly inside the call.
// - A task reaches only the volume that its LUN named on arrival, or those that a copy names, and
//   only while they are mapped.
// - A size, or a failure for a LUN or an LBA, comes only from a catalog that was confirmed after
//   the command arrived. Another path may already have reported a new volume or a new size.
#pragma once

#include "controller/frontend/common/association_deadline.h"
#include "controller/frontend/common/catalog_confirmer.h"
#include "controller/frontend/common/liveness.h"
#include "controller/frontend/common/resubmission.h"
#include "controller/frontend/scsi/extended_copy.h"
#include "controller/frontend/scsi/logical_units.h"
#include "controller/frontend/scsi/task.h"

namespace dyad::scsi {

// A command that cannot start is held until its host aborts it, since some hosts retry BUSY only a
// few times. After this long, one that changes state needs a new liveness proof. A reset, or a
// command that waits for a confirmation of the catalog, fails instead.
constexpr Duration max_task_hold_duration = 5s;

// What the control reactor may use of a nexus.
struct NexusState {
  // Constant once the nexus exists.
  AssociationId id = 0;
  InitiatorId initiator;
  LivenessProof initial_proof;

  AssociationDeadline deadline;  // It only ever ends: SCSI has no keep-alive timer.
  // From this time on, the host's multipath layer is taken to accept the path.
  std::atomic<TimePoint> confirmation_time{TimePoint::max()};
  std::atomic<TimePoint> last_io_time{TimePoint::min()};
  // The host has sent REPORT TARGET PORT GROUPS, so it may have a multipath layer.
  std::atomic<bool> uses_alua = false;
  // False once it uses ALUA and the partner is known to serve its host. The shards read it.
  std::atomic<bool> has_no_other_path = true;

  CopyResults copy_results;  // Only the nexus uses it. It stays here while that moves.
};

class Nexus final : private ProofTracker::Handler {
 public:
  class Transport {
   public:
    virtual ~Transport() = default;
    // It must not call this Nexus.
    virtual void complete_task(Task& task, const Outcome& outcome) = 0;
    // These two are as in ProofTracker::Handler.
    virtual void send_challenges(const ChallengeSet& challenges) = 0;
    virtual void on_proof_timeout() = 0;
  };

  Nexus(Reactor& reactor, const FrontEndOptions& options, Transport& transport, NexusState& state,
        LogicalUnits units, const LivenessProof& proof);

  const LogicalUnits& get_units() const { return units_; }
  // Returns whether the list of LUNs has changed.
  bool update_catalog(std::shared_ptr<const CatalogIndex> catalog);
  void update_proof(const LivenessProof& proof) { proof_tracker_.update_proof(proof); }
  // Ends the nexus. No write starts afterwards, and tasks that the volume layer lacks complete now.
  void stop();
  // Completes the tasks that wait for a confirmation, so that no abort waits for one.
  void cancel_confirmations() { confirmer_.fail_waiters(); }

  // Returns whether this controller is isolated, and holds the commands of an ALUA host that it
  // does not know to have a path to the running partner.
  bool may_block_failover() const;

  // Returns whether a volume's limit can delay the task.
  bool is_task_limited(const Task& task) const;

  // Both fill task.plan. With any outcome but `good`, the task is finished.
  Outcome prepare_task(Task& task);
  void prepare_reset(Task& task, bool is_target_reset);
  void execute_task(Task& task);

  void check_invariants() const;

 private:
  void send_challenges(const ChallengeSet& challenges) override {
    transport_.send_challenges(challenges);
  }
  void on_proof_timeout() override { transport_.on_proof_timeout(); }
  void resubmit_write(IoRequest& request) override { submit_task(static_cast<Task&>(request)); }
  void reject_write(IoRequest& request) override {
    complete_task(static_cast<Task&>(request), outcomes::busy);
  }

  void complete_task(Task& task, const Outcome& outcome);
  Outcome plan_task(Task& task);
  const CatalogVolume* find_task_volume(const Task& task) const;
  // Moves a target reset to the first logical unit from `lun` on. Returns false if there is none.
  bool select_reset_unit(Task& task, uint32_t lun) const;
  Outcome check_path(const Task& task, const CatalogVolume& volume);

  // In nexus_confirmation.cpp. The first returns false if `outcome` is independent of the catalog.
  bool try_defer_rejection(Task& task, const Outcome& outcome);
  void confirm_catalog(Task& task);

  // These return the task's outcome, or nullopt after setting up its next volume request.
  std::optional<Outcome> start_task(Task& task);
  std::optional<Outcome> start_permitted_task(Task& task, const CatalogVolume* volume);
  std::optional<Outcome> continue_task(Task& task);

  Outcome fill_data_in(Task& task, const CatalogVolume* volume);
  Outcome build_parameter_data(const Task& task, const CatalogVolume* volume, ParameterData& data);
  void complete_or_submit(Task& task, const std::optional<Outcome>& outcome);
  void update_other_path();
  void submit_task(Task& task);
  void handle_volume_completion(Task& task);
  void handle_transient_failure(Task& task);
  // `refusal` says that the command had no effect. If it may have had one, it gets BUSY instead.
  void refuse_task(Task& task, const Outcome& refusal);
  Outcome check_access_state(const CatalogVolume& volume) const;
  void delay_task(Task& task);
  void extend_hold(Task& task, TimePoint now);

  Reactor& reactor_;
  const FrontEndOptions& options_;
  Transport& transport_;
  NexusState& state_;
  LogicalUnits units_;
  ProofTracker proof_tracker_;
  CatalogConfirmer confirmer_;
  uint32_t non_idempotent_request_count_ = 0;  // In the volume layer.
  ResubmissionQueue delayed_tasks_;
};

}  // namespace dyad::scsi
