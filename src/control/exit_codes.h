#pragma once

namespace dyad {

// dyad-controller exits with this code to be booted again at once: after it has been fenced, and
// to change its firmware. The supervisor does not count it as a failure of the image.
constexpr int restart_exit_code = 75;

}  // namespace dyad
