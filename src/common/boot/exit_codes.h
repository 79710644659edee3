#pragma once

namespace dyad {

// A program exits with this code to be booted again at once: to change its firmware, or as a
// fenced controller. The supervisor does not count it as a failure of the image.
constexpr int restart_exit_code = 75;

// A controller exits with this code after `dyad shutdown`, and the supervisor then exits too.
constexpr int shutdown_exit_code = 80;

}  // namespace dyad
