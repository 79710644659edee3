#pragma once

namespace dyad {

// dyad-controller exits with this code to be booted again at once: after it has been fenced, and
// to change its firmware. The supervisor does not count it as a failure of the image.
constexpr int restart_exit_code = 75;

// It exits with this code after `dyad shutdown`, and the supervisor then exits too.
constexpr int shutdown_exit_code = 80;

}  // namespace dyad
