#pragma once

#include <atomic>

#include "common/config/array_config.h"
#include "common/config/credentials.h"
#include "controller/control_plane/control_plane.h"

namespace dyad::api {

inline wire::ArrayConfig build_test_config(const wire::AccessConfig& access = {}) {
  const PortSpec port{.listen = {"127.0.0.1", 0}};
  const SlotSpec slot{{{.listen = {"127.0.0.1", 4420}}}, port, port, port};
  return build_initial_config({.slots = {slot, slot}, .access = access}, fill_secure_random)
      .value();
}

// Returns a view in which every volume is redundant and on its preferred controller.
inline ArrayView build_healthy_view(const wire::ArrayConfig& config, uint64_t generation) {
  ArrayView view{.config = std::make_shared<wire::ArrayConfig>(config),
                 .generation = generation,
                 .drive_bytes = 15 * tib,
                 .state = RedundancyState::redundant,
                 .balanced = true,
                 .enclosure_reachable = true,
                 .mirror_connected = true,
                 .mirror_protocol = 1};
  for (ControllerView& controller : view.controllers) {
    controller.online = true;
    controller.report.set_serving(true);
    controller.report.set_applied_generation(generation);
    controller.report.set_dirty_bytes(mib);
    controller.report.add_host_paths()->set_host_id(1);
  }
  for (const wire::VolumeConfig& volume : config.volumes()) {
    view.volumes[volume.id()] = {.owner = to_slot(volume.preferred_slot()),
                                 .state = RedundancyState::redundant};
  }
  return view;
}

// The state behind two control planes. The test's thread may use the atomic members.
struct FakeArray {
  wire::ArrayConfig config;
  RecordSet records;
  std::atomic<uint64_t> generation = 1;
  std::array<std::atomic<bool>, 2> is_isolated{};
  // The next change is stored, and then its controller is isolated before it learns the outcome.
  std::atomic<bool> loses_next_outcome = false;
  // Changes never complete.
  std::atomic<bool> holds_changes = false;
  std::atomic<int> held_change_count = 0;
};

class FakeControlPlane final : public ControlPlane {
 public:
  FakeControlPlane(FakeArray& array, Slot slot) : array_(array), slot_(slot) {}

  ArrayView get_view() const override {
    ArrayView view = build_healthy_view(array_.config, array_.generation);
    view.local_slot = slot_;
    view.records = std::make_shared<RecordSet>(array_.records);
    view.enclosure_reachable = !array_.is_isolated[to_index(slot_)];
    return view;
  }

  void update_array(ArrayMutation mutation, Callback<void(Status)> on_done) override {
    if (array_.holds_changes) {
      ++array_.held_change_count;
      array_.held_change_count.notify_all();
      return;
    }
    on_done(apply_mutation(mutation));
  }

  void confirm_config(Callback<void(Status)> on_done) override { on_done({}); }

  void add_observer(Callback<void()>) override {}

 private:
  Status apply_mutation(ArrayMutation& mutation) {
    if (array_.is_isolated[to_index(slot_)]) {
      return absl::UnavailableError("the enclosure is unreachable");
    }
    wire::ArrayConfig config = array_.config;
    const ArrayView view = get_view();
    RecordEditor records(*view.records);
    RETURN_IF_ERROR(mutation(view, config, records));
    array_.records.apply_changes(records.get_changes());
    array_.config = config;
    ++array_.generation;
    if (array_.loses_next_outcome.exchange(false)) {
      array_.is_isolated[to_index(slot_)] = true;
      return absl::UnknownError("the enclosure's reply was lost");
    }
    return {};
  }

  FakeArray& array_;
  Slot slot_;
};

}  // namespace dyad::api
