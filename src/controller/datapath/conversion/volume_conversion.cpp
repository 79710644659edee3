#include "controller/datapath/conversion/volume_conversion.h"

#include "common/base/log.h"

namespace dyad {
namespace {

constexpr Duration conversion_tick_interval = 10ms;
constexpr Duration draining_tick_interval = 2ms;

}  // namespace

VolumeConversion::VolumeConversion(Services services, VolumeLog& log,
                                   const VolumeAssignment& assignment)
    : services_(std::move(services)),
      log_(log),
      assignment_(assignment),
      gate_(log),
      timer_(services_.shard.reactor.create_timer([this] { tick(); })) {
  // An earlier epoch may have destaged more, but this one writes that again.
  log_.set_checkpoint_limit(log_.limit_checkpoint(log_.get_checkpoint_lsn()));
  timer_->start({});
}

VolumeConversion::~VolumeConversion() {
  copier_.reset();
  log_.set_checkpoint_limit(UINT64_MAX);
}

void VolumeConversion::follow_assignment() {
  has_failed_ |= assignment_.conversion->is_cancelled;
  if (has_failed_) {
    copier_.reset();
  } else if (copier_) {
    copier_->follow_assignment();
  }
  update_gate();
}

ConversionProgress VolumeConversion::get_progress() const {
  return {.cursor = copier_ ? copier_->get_cursor() : 0, .has_failed = has_failed_};
}

void VolumeConversion::tick() {
  if (!copier_ && !has_failed_ && !services_.has_write_through()) {
    copier_.emplace(services_.shard, log_, assignment_, services_.store.create_copy_source(),
                    services_.open_target());
  }
  if (copier_) {
    copier_->tick();
  }
  // A milestone holds until the next assignment.
  if (copier_ && !copier_->get_failure().empty() && !gate_.is_closed()) {
    log_warning("volume {}: its conversion will begin again, because {}", log_.get_volume_id(),
                copier_->get_failure());
    has_failed_ = true;
    copier_.reset();
  }
  update_gate();
  timer_->start(gate_.is_draining() ? draining_tick_interval : conversion_tick_interval);
}

void VolumeConversion::update_gate() {
  const bool was_draining = gate_.is_draining();
  const bool is_copied = copier_ && (copier_->is_complete() || gate_.is_closed());
  gate_.update_state(is_copied && assignment_.conversion->may_advance, services_.is_idle(),
                     services_.shard.reactor.get_time());
  if (copier_) {
    copier_->set_awaited(gate_.is_draining());
  }
  if (was_draining || gate_.is_draining()) {
    services_.on_progress();
  }
}

}  // namespace dyad
