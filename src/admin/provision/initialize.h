#pragma once

#include <string>

#include "common/base/time.h"
#include "common/io/endpoint.h"
#include "common/protocol/array_config.pb.h"

namespace dyad {

// Stores `config` in a new enclosure, and blocks until it is durable. It waits up to `timeout` for
// an enclosure that is still starting. Fails with kAlreadyExists, and changes nothing, if the
// enclosure already holds another array. The controllers create the volumes' reservations.
Status initialize_array(const Endpoint& enclosure, const std::string& secret,
                        const wire::ArrayConfig& config, Duration timeout = 30s);

}  // namespace dyad
