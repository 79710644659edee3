// The package step: what an array that was installed with release 1.3.0 needs once, so that images
// can upgrade its supervisors, its enclosure and dyad-portals.
#pragma once

#include "admin/api_client/client.h"
#include "admin/install/array_file.h"

namespace dyad::install {

// Installs the package on each machine, and restarts the outdated services one at a time, while
// hosts run. The controllers keep their firmware. `timeout` limits each wait. It may be repeated.
Status run_package_step(const ArrayFile& file, const std::string& package_path, api::Client& client,
                        Duration timeout);

// Rejoins the controller that an interrupted package step has left drained, if there is one.
// run_package_step begins with it.
Status end_package_drain(const ArrayFile& file, api::Client& client);

}  // namespace dyad::install
