// Begins the volumes' conversions, in either direction (docs/conversion.md). Their owners copy and
// switch them. It holds nothing that has to survive a restart.
#pragma once

#include "common/config/array_config.h"
#include "common/io/reactor.h"
#include "controller/control_plane/control_plane.h"

namespace dyad::upgrade {

// Makes the changes to `config`, a copy of *view.config, that are due. Returns whether there are
// any. Each partition converts one volume at a time, as far as the space allows.
bool advance_conversion(const ArrayView& view, wire::ArrayConfig& config, RandomSource fill_random);

class ConversionDriver {
 public:
  ConversionDriver(Reactor& reactor, ControlPlane& control_plane);

  // Call it whenever the view may have changed. Returns whether a conversion is unfinished.
  bool apply_view(const ArrayView& view);

 private:
  void track_cancellations(const wire::ArrayConfig& config);

  Reactor& reactor_;
  ControlPlane& control_plane_;
  bool is_committing_ = false;
  TimePoint retry_time_;
  Duration cancellation_delay_{};
  std::map<VolumeId, wire::VolumeConfig::Layout> converting_layouts_;  // As of the last view.
};

}  // namespace dyad::upgrade
