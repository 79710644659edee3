#pragma once

#include "controller/store/root/drive_slots.h"
#include "controller/store/runtime/store_context.h"

namespace dyad {

// Ends when `image` is durable on three devices, or on all if there are fewer (S6). It prefers the
// drives that have the previous root, and adds others for those that fail or are slow (S10).
Task<> write_root_copies(StoreContext& context, RootSlotTable& slots, const RootImage& image);

}  // namespace dyad
