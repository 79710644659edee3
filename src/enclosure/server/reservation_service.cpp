#include "enclosure/server/reservation_service.h"

#include <algorithm>
#include <numeric>

#include "common/base/check.h"

namespace dyad::enclosure {
namespace {

// Returns which drives need not have zeroed the extents that `plan` grants.
DriveUse get_grant_tolerance(const StoredState& state, const TransactionPlan& plan) {
  if (plan.is_redundant && state.drive_use) {
    return *state.drive_use;
  }
  DriveUse use{.tolerated_device_count = plan.is_redundant ? tolerated_drive_count : 0};
  std::iota(use.device_indexes.begin(), use.device_indexes.end(), 0);
  return use;
}

}  // namespace

ReservationService::ReservationService(Reactor& reactor, Drives& drives, DriveScheduler& scheduler,
                                       StateCommitter& committer, DriveService& drive_service)
    : reactor_(reactor),
      drives_(drives),
      committer_(committer),
      drive_service_(drive_service),
      run_call_(reactor.create_deferred_call([this] { run_requests(); })),
      deadline_timer_(reactor.create_timer([this] { run_call_->schedule(); })),
      reclaimer_(reactor, drives, scheduler, [this] { run_call_->schedule(); }),
      deletion_recorder_(reactor, drives, [this] { run_call_->schedule(); }),
      preparer_(reactor, drives, committer, [this] { run_call_->schedule(); }) {
  const StoredState& state = committer.get_durable_state();
  drives_.set_reserve_bytes(find_reserve_bytes(state.table.reservations).value_or(0));

  // The dirty set is not stored, so all unreserved space that was ever granted is zeroed again.
  if (state.table.generation == 0 && !state.history) {
    return;
  }
  if (state.history) {
    reclaimer_.add_dirty_extents(get_unreserved_extents());
  } else {
    reclaimer_.add_unverified_extents(get_unreserved_extents());
  }
}

ExtentSet ReservationService::get_unreserved_extents() const {
  const StoredState& state = committer_.get_durable_state();
  ExtentSet extents;
  extents.add_extent(
      {0, state.history ? state.history->counters.used_bytes : state.table.drive_bytes});
  extents.remove_all(get_reserved_extents(state.table));
  return extents;
}

void ReservationService::revert_drives(Callback<void()> on_done) {
  const auto needs_reversion = [this](uint32_t index) {
    const InitialDriveState& initial = drives_.get_initial_state(index);
    return !committer_.get_durable_state().drive_use &&
           (initial.has_extended_file || initial.incarnation != 0);
  };
  preparer_.remove_use(select_drives(needs_reversion), std::move(on_done));
}

void ReservationService::submit_request(const Connection& connection,
                                        std::optional<ReservationTransaction> transaction,
                                        Callback<void(const Status&)> on_done) {
  requests_.push_back({&connection, std::move(transaction), reactor_.get_time() + zeroing_timeout,
                       std::move(on_done)});
  run_call_->schedule();
}

void ReservationService::cancel_request(const Connection& connection) {
  const auto request = std::ranges::find(requests_, &connection, &Request::connection);
  if (request != requests_.end()) {
    request->on_done(make_error(StatusCode::kCancelled, "the connection is closed"));
    requests_.erase(request);
  }
}

void ReservationService::run_requests() {
  DEBUG_ONLY(check_invariants());
  for (auto request = requests_.begin(); request != requests_.end() && !active_;) {
    request = try_request(*request) ? requests_.erase(request) : std::next(request);
  }
  if (!active_ && !requests_.empty()) {
    deadline_timer_->start(
        std::max(requests_.front().zeroing_deadline - reactor_.get_time(), Duration::zero()));
  }
}

bool ReservationService::try_request(Request& request) {
  if (!request.transaction) {
    request.on_done({});
    return true;
  }
  auto plan = plan_transaction(committer_.get_durable_state().table, *request.transaction);
  if (!plan.ok()) {
    request.on_done(plan.status());
    return true;
  }
  auto pending_drives = preparer_.request_drives(*request.transaction, request.preparation);
  if (!pending_drives.ok()) {
    request.on_done(pending_drives.status());
    return true;
  }
  *pending_drives |= plan->granted_extents.empty() ? DriveMask() : preparer_.get_reverting_drives();
  const DriveUse tolerance = get_grant_tolerance(committer_.get_durable_state(), *plan);
  const bool are_extents_clean = reclaimer_.request_clean_extents(plan->granted_extents, tolerance);
  const bool are_deletions_recorded =
      plan->granted_extents.empty() ||
      deletion_recorder_.request_record(committer_.get_durable_state().table);
  if (are_extents_clean && are_deletions_recorded && pending_drives->none()) {
    execute_transaction(request, *std::move(plan));
    return true;
  }
  if (reactor_.get_time() < request.zeroing_deadline) {
    return false;
  }
  if (pending_drives->any()) {
    const auto drive_index = static_cast<uint32_t>(std::countr_zero(pending_drives->to_ulong()));
    request.on_done(make_error(StatusCode::kUnavailable,
                               "{} has not responded yet: retry the request",
                               drives_.get_name(drive_index)));
    return true;
  }
  if (are_extents_clean) {
    request.on_done(
        make_error(StatusCode::kUnavailable,
                   "the drive labels do not have the deleted volume IDs yet: retry the request"));
    return true;
  }
  const Status error = reclaimer_.get_last_error(tolerance.unused_drives);
  request.on_done(make_error(StatusCode::kUnavailable,
                             "the requested extents are still being zeroed: {}",
                             error.ok() ? "retry the request" : get_message(error)));
  return true;
}

void ReservationService::execute_transaction(Request& request, TransactionPlan plan) {
  reclaimer_.remove_extents(plan.granted_extents);
  active_ = ActiveTransaction{std::move(plan), committer_.get_durable_state().drive_use.has_value(),
                              std::move(request.on_done)};
  if (const auto reserve_bytes = find_reserve_bytes(request.transaction->updates)) {
    drives_.set_reserve_bytes(*reserve_bytes);
  }
  committer_.commit_transaction(*std::move(request.transaction), [this] {
    drive_service_.publish_table(active_->plan.access_changes, [this] { finish_transaction(); });
  });
}

void ReservationService::finish_transaction() {
  ActiveTransaction finished = *std::exchange(active_, std::nullopt);
  reclaimer_.add_dirty_extents(finished.plan.released_extents);
  if (finished.had_drive_use && !committer_.get_durable_state().drive_use) {
    preparer_.remove_use(DriveMask().set(), [this] {
      // What has been zeroed so far may have been written since.
      const ExtentSet extents = get_unreserved_extents();
      reclaimer_.remove_extents(extents);
      reclaimer_.add_dirty_extents(extents);
    });
  }
  finished.on_done({});
  run_call_->schedule();
}

void ReservationService::check_invariants() const {
  DCHECK(active_ || drive_service_.get_published_generation() ==
                        committer_.get_durable_state().table.generation);
}

}  // namespace dyad::enclosure
