#pragma once

namespace dyad {

// Returns whether the process can accept another connection, and keep an eighth of its file
// descriptors, or at most 256, for its own links and files.
bool has_spare_descriptors();

}  // namespace dyad
