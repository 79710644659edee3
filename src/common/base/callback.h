#pragma once

#include <absl/functional/any_invocable.h>

namespace dyad {

// A move-only function object.
template <typename Signature>
using Callback = absl::AnyInvocable<Signature>;

}  // namespace dyad
