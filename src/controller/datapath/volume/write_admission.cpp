#include "controller/datapath/volume/write_admission.h"

namespace dyad {

bool WriteAdmission::admit_writes(std::span<Volume* const> volumes, const MirrorLink* link) {
  for (Volume* volume : volumes) {
    if (volume->get_admissible_write() != nullptr) {
      volume->admitted_bytes = std::max(volume->admitted_bytes, virtual_time_bytes_);
      heap_.push_back(volume);
    }
  }
  std::ranges::make_heap(heap_, std::greater(), &Volume::admitted_bytes);

  // Once a write has to wait for space, later ones must not take what is being saved up for it.
  bool has_space = true;
  while (!heap_.empty() && (link == nullptr || !link->is_window_full())) {
    std::ranges::pop_heap(heap_, std::greater(), &Volume::admitted_bytes);
    Volume& volume = *heap_.back();
    const uint64_t cost_bytes =
        std::max<uint64_t>(get_transfer_bytes(*volume.get_admissible_write()), page_bytes);
    virtual_time_bytes_ = has_space ? volume.admitted_bytes : virtual_time_bytes_;

    const Admission admission = volume.get_owner()->admit_write(has_space);
    has_space &= admission != Admission::needs_cache_space;
    volume.admitted_bytes += admission == Admission::dequeued ? cost_bytes : 0;
    if (admission == Admission::dequeued && volume.get_admissible_write() != nullptr) {
      std::ranges::push_heap(heap_, std::greater(), &Volume::admitted_bytes);
    } else {
      heap_.pop_back();
    }
  }
  heap_.clear();
  return !has_space;
}

}  // namespace dyad
