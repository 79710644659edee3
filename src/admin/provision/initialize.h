#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "common/base/time.h"
#include "common/io/endpoint.h"
#include "common/protocol/array_config.pb.h"

namespace dyad {

// Adds what depends on the size of the drives, which only the enclosure knows for block devices.
using ConfigCompleter = absl::FunctionRef<Status(uint64_t drive_bytes, wire::ArrayConfig&)>;

// Stores the completed `config` in a new enclosure, and blocks until it is durable. It waits up to
// `timeout` for an enclosure that is still starting. Fails with kAlreadyExists, and changes
// nothing, if the enclosure already holds another array. The controllers create the volumes'
// reservations.
Status initialize_array(const Endpoint& enclosure, const std::string& secret,
                        const wire::ArrayConfig& config, ConfigCompleter complete_config,
                        Duration timeout = 30s);

// Gives a new array a store on all of its drives. Fails if that would have no usable capacity.
Status add_initial_store(wire::ArrayConfig& config, uint64_t drive_bytes,
                         size_t block_device_count);

}  // namespace dyad
