#include "common/reservations/commands.h"

#include <algorithm>

namespace dyad {
namespace {

using Action = ReservationAction;
using Outcome = ReservationOutcome;

bool is_valid(ReservationType type) {
  return type != ReservationType::none && type <= ReservationType::max;
}

// A reservation ends with its last holder. Returns the count removed.
template <typename Predicate>
size_t remove_registrations(HostReservations& state, Predicate is_removed) {
  const size_t removed_count = std::erase_if(state.registrations, is_removed);
  if (state.find_holder() == nullptr) {
    state.type = ReservationType::none;
  }
  return removed_count;
}

bool is_persistent_action(Action action) {
  return action <= Action::preempt || action == Action::replace_key;
}

Action get_stored_action(Action action) {
  if (!is_unit_action(action)) {
    return action;
  }
  return action == Action::reserve_unit ? Action::reserve : Action::release;
}

// One command of one initiator.
class CommandExecutor {
 public:
  CommandExecutor(HostReservations& state, const InitiatorId& initiator,
                  const ReservationCommand& command)
      : state_(state), initiator_(initiator), command_(command) {
    if (const Registration* registration = state.find_registration(initiator)) {
      current_key_ = registration->key;
      is_holder_ = registration->is_holder;
    }
  }

  Outcome execute_command() {
    if (state_.unit_reservation && is_persistent_action(command_.action)) {
      return Outcome::conflict;
    }
    switch (command_.action) {
      case Action::register_key:
        return set_key_if(command_.key == current_key_);
      case Action::register_ignoring_key:
        return set_key_if(true);
      case Action::register_new_key:
        return set_key_if(current_key_ == 0 || current_key_ == command_.argument_key);
      case Action::replace_key:
        return set_key_if(has_valid_key());
      case Action::replace_any_key:
        return set_key_if(current_key_ != 0);
      case Action::reserve:
        return has_valid_key() ? acquire_reservation() : Outcome::conflict;
      case Action::release:
        return has_valid_key() ? release_reservation() : Outcome::conflict;
      case Action::clear:
        return has_valid_key() ? clear_registrations() : Outcome::conflict;
      case Action::preempt:
        return has_valid_key() ? preempt_key() : Outcome::conflict;
      case Action::reset:
        ++state_.reset_count;
        state_.unit_reservation.reset();
        return Outcome::ok;
      case Action::check_read:
        return state_.allows_read(initiator_) ? Outcome::ok : Outcome::conflict;
      case Action::check_write:
        return state_.allows_write(initiator_) ? Outcome::ok : Outcome::conflict;
      case Action::reserve_unit:
      case Action::release_unit:
        return change_unit_reservation();
    }
    return Outcome::invalid_parameter;
  }

 private:
  bool has_valid_key() const { return current_key_ != 0 && command_.key == current_key_; }

  // Another host's RELEASE succeeds, and has no effect.
  Outcome change_unit_reservation() {
    if (!state_.registrations.empty()) {
      return Outcome::conflict;
    }
    const bool is_reserve = command_.action == Action::reserve_unit;
    if (!state_.allows_write(initiator_)) {
      return is_reserve ? Outcome::conflict : Outcome::ok;
    }
    state_.unit_reservation.reset();
    if (is_reserve) {
      state_.unit_reservation = {initiator_.host_id, command_.key, command_.argument_key};
    }
    return Outcome::ok;
  }

  Outcome set_key_if(bool is_allowed) {
    if (!is_allowed) {
      return Outcome::conflict;
    }
    auto& registrations = state_.registrations;
    if (command_.argument_key == 0) {
      remove_registrations(
          state_, [&](const Registration& other) { return other.initiator == initiator_; });
    } else if (current_key_ != 0) {
      std::ranges::find(registrations, initiator_, &Registration::initiator)->key =
          command_.argument_key;
    } else if (registrations.size() < max_registration_count) {
      registrations.push_back({.initiator = initiator_,
                               .key = command_.argument_key,
                               .is_holder = is_held_by_all_registrants(state_.type),
                               .protocol = std::min(command_.protocol, HostProtocol::iscsi),
                               .host_identifier = command_.host_identifier});
    } else {
      return Outcome::too_many_registrations;
    }
    state_.generation += current_key_ != 0 || command_.argument_key != 0 ? 1 : 0;
    return Outcome::ok;
  }

  Outcome acquire_reservation() {
    if (!is_valid(command_.type)) {
      return Outcome::invalid_parameter;
    }
    if (state_.type != ReservationType::none && (!is_holder_ || state_.type != command_.type)) {
      return Outcome::conflict;
    }
    set_reservation(command_.type);
    return Outcome::ok;
  }

  Outcome release_reservation() {
    if (!is_holder_) {
      return Outcome::ok;
    }
    if (command_.type != state_.type) {
      return Outcome::wrong_release_type;
    }
    set_reservation(ReservationType::none);
    return Outcome::ok;
  }

  Outcome clear_registrations() {
    clear_host_reservations(state_);
    return Outcome::ok;
  }

  Outcome preempt_key() {
    const uint64_t victim_key = command_.argument_key;
    const Registration* holder = state_.find_holder();
    if (holder != nullptr &&
        victim_key == (is_held_by_all_registrants(state_.type) ? 0 : holder->key)) {
      return preempt_reservation();
    }
    if (holder != nullptr && victim_key == 0) {
      return Outcome::invalid_parameter;
    }
    if (remove_registrations(
            state_, [&](const Registration& other) { return other.key == victim_key; }) == 0) {
      return Outcome::conflict;
    }
    ++state_.generation;
    return Outcome::ok;
  }

  Outcome preempt_reservation() {
    if (!is_valid(command_.type)) {
      return Outcome::invalid_parameter;
    }
    remove_registrations(state_, [&](const Registration& other) {
      return other.initiator != initiator_ &&
             (command_.argument_key == 0 || other.key == command_.argument_key);
    });
    set_reservation(command_.type);
    ++state_.generation;
    return Outcome::ok;
  }

  void set_reservation(ReservationType type) {
    state_.type = type;
    for (Registration& registration : state_.registrations) {
      registration.is_holder =
          is_held_by_all_registrants(type) ||
          (type != ReservationType::none && registration.initiator == initiator_);
    }
  }

  HostReservations& state_;
  const InitiatorId& initiator_;
  const ReservationCommand& command_;
  uint64_t current_key_ = 0;
  bool is_holder_ = false;
};

}  // namespace

ReservationOutcome apply_reservation_command(HostReservations& state, const InitiatorId& initiator,
                                             const ReservationCommand& command) {
  const HostReservations before = state;
  const Outcome outcome = CommandExecutor(state, initiator, command).execute_command();
  if (state != before) {
    state.last_action = get_stored_action(command.action);
    state.last_initiator = initiator;
  }
  return outcome;
}

void clear_host_reservations(HostReservations& state) {
  state.unit_reservation.reset();
  if (!state.registrations.empty()) {
    state = {.generation = state.generation + 1,
             .reset_count = state.reset_count,
             .last_action = Action::clear};
  }
}

void remove_host_registrations(HostReservations& state, HostId host_id, HostProtocol protocol) {
  if (protocol == HostProtocol::iscsi && state.unit_reservation &&
      state.unit_reservation->host_id == host_id) {
    state.unit_reservation.reset();
  }
  const auto is_removed = [&](const Registration& registration) {
    return registration.initiator.host_id == host_id && registration.protocol == protocol;
  };
  if (remove_registrations(state, is_removed) > 0) {
    ++state.generation;
    state.last_action = Action::register_ignoring_key;
    state.last_initiator = {};
  }
}

std::optional<ReservationEvent> find_reservation_event(const HostReservations& before,
                                                       const HostReservations& after,
                                                       const InitiatorId& initiator) {
  if (before.find_registration(initiator) == nullptr || after.last_initiator == initiator) {
    return std::nullopt;
  }
  if (after.find_registration(initiator) == nullptr) {
    return after.last_action == Action::clear ? ReservationEvent::reservation_preempted
                                              : ReservationEvent::registration_preempted;
  }
  const bool is_announced = admits_registrants(before.type) || after.type != ReservationType::none;
  if (before.type != ReservationType::none && before.type != after.type && is_announced) {
    return ReservationEvent::reservation_released;
  }
  return std::nullopt;
}

}  // namespace dyad
