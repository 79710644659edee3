#pragma once

#include "common/reservations/commands.h"
#include "controller/frontend/common/catalog_confirmer.h"
#include "controller/frontend/common/host_view.h"
#include "controller/frontend/common/liveness.h"
#include "controller/frontend/common/resubmission.h"
#include "controller/frontend/nvme/queue.h"
#include "controller/frontend/nvme/retry_prover.h"

namespace dyad::nvme {

// Translates the NVM command set to volume requests.
class IoQueue final : public Queue, private ProofTracker::Handler {
 public:
  IoQueue(WorkerContext& context, std::unique_ptr<Socket> socket, QueueIdentity identity,
          const LivenessProof& proof, std::shared_ptr<const CatalogIndex> catalog);
  ~IoQueue() override { --association_->io_queue_count; }

  void update_catalog(std::shared_ptr<const CatalogIndex> catalog);
  void update_proof(const LivenessProof& proof) { proof_tracker_.update_proof(proof); }

 private:
  CommandStatus check_transfer(const Command& command) const override;
  bool is_command_limited(const Command& command) const override;
  void reject_command(const Command& command, CommandStatus status) override;
  size_t get_rejected_command_count() const override { return confirmer_.get_waiter_count(); }
  void execute_request(Request& request) override;
  const Catalog& get_catalog() const override { return view_.get_catalog(); }
  LivenessProof get_proof() const override { return proof_tracker_.get_proof(); }
  void on_stop() override;

  void send_challenges(const ChallengeSet& challenges) override;
  void resubmit_write(IoRequest& request) override { submit_to_volume(request); }
  void reject_write(IoRequest& request) override;
  void on_proof_timeout() override;

  void start_deallocate(Request& request, const CatalogVolume& volume);
  void deallocate_next_range(Request& request);
  void submit_blocks(Request& request, IoOperation operation, uint64_t first_block,
                     uint64_t block_count);
  void submit_range(Request& request, IoOperation operation, uint64_t offset_bytes,
                    uint64_t length_bytes, const Buffer& buffer);
  void submit_to_volume(IoRequest& request);
  void handle_volume_completion(Request& request);
  void answer_challenge(Request& request);
  void hold_for_proof(Request& request);
  // Returns false unless `request` lacked any stamp of the partner that has challenged it.
  bool try_adopt_connect_proof(const Request& request);
  bool should_resubmit(const Request& request, TimePoint now) const;
  void resubmit_request(Request& request);
  bool is_inaccessible(const Request& request) const;
  void handle_failure(Request& request);
  CommandStatus translate_status(const Request& request) const;

  // Defined in io_queue_sharing.cpp.
  void execute_fused_command(Request& request);
  void start_compare(Request& request);
  void start_reservation_command(Request& request);
  void start_flush(Request& request, const CatalogVolume& volume);
  void submit_reservation_command(Request& request, const ReservationCommand& command);
  // Completes the request if it fails.
  bool acquire_scratch(Request& request, size_t byte_count);
  static Reply build_reply_from_scratch(Request& request);

  const InitiatorId initiator_;
  HostView view_;
  ProofTracker proof_tracker_;
  RetryProver retry_prover_;
  CatalogConfirmer confirmer_;
  ResubmissionQueue delayed_requests_;
};

}  // namespace dyad::nvme
