#pragma once

namespace dyad {

// Keeps the memory of this process and its children, which has secrets and host data, out of core
// dumps. A crash prints a stack trace to standard error instead. The environment variable
// DYAD_CORE_DUMPS=1 leaves core dumps as the machine configures them.
void apply_crash_policy();

}  // namespace dyad
