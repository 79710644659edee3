#pragma once

#include <string>
#include <vector>

namespace dyad::upgrade {

// A reason why an operation cannot start or continue.
struct Obstacle {
  std::string code;  // Stable, for scripts, such as "last_host_path".
  std::string cause;
  std::string remedy;
};

using Obstacles = std::vector<Obstacle>;

}  // namespace dyad::upgrade
