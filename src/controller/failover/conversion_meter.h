#pragma once

#include "common/config/conversion_edits.h"
#include "common/protocol/controller_report.pb.h"
#include "controller/datapath/assignment/assignment.h"

namespace dyad {

// This controller's figures for the conversion, in its reports.
class ConversionMeter {
 public:
  void note_report(const wire::ArrayConfig& config, const ShardReport& shards, TimePoint now) {
    const ConversionDirection direction = has_unfinished_conversion(config)
                                              ? get_conversion_direction(config)
                                              : ConversionDirection::none;
    if (std::exchange(direction_, direction) != direction) {
      start_time_ = now;
      start_bytes_ = shards.converted_bytes;
    }
    report_.Clear();
    if (direction != ConversionDirection::none) {
      report_.mutable_progress()->set_elapsed_us((now - start_time_) / 1us);
      report_.mutable_progress()->set_copied_bytes(shards.converted_bytes - start_bytes_);
    }
    for (const VolumeProgress& volume : shards.volumes) {
      if (volume.conversion.written_bytes) {
        report_.add_measured_volume_ids(volume.volume_id);
        report_.add_written_bytes(*volume.conversion.written_bytes);
      }
    }
  }

  void add_figures(wire::ControllerReport& report) const {
    if (report_.has_progress() || !report_.measured_volume_ids().empty()) {
      *report.mutable_conversion() = report_;
    }
  }

 private:
  ConversionDirection direction_ = ConversionDirection::none;
  TimePoint start_time_;  // Since this boot has seen `direction_`.
  uint64_t start_bytes_ = 0;
  wire::ConversionReport report_;
};

}  // namespace dyad
