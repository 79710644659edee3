#pragma once

#include "config/array_config.h"

namespace dyad {

// Replaces a host's DH-HMAC-CHAP secrets. An empty one is removed. A failure changes nothing.
Status set_host_dhchap(wire::ArrayConfig& config, std::string_view name,
                       const std::string& host_secret, const std::string& controller_secret);

}  // namespace dyad
