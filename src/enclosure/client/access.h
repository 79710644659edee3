#pragma once

#include "common/base/array_secret.h"
#include "common/base/ids.h"
#include "common/io/endpoint.h"

namespace dyad {

class EnclosureWitness;

// What a client needs to connect to the enclosure. Each client keeps one connection, and reconnects
// after a reset or a reply timeout. The enclosure serves a new connection only after the commands
// of the one that it replaces (same slot, kind and index) have finished or been aborted.
struct EnclosureAccess {
  Endpoint endpoint;
  ArraySecret secret;
  Slot slot = Slot::a;
  // 0 identifies an administrative tool, whose connection replaces no other.
  BootId boot_id = 0;
  // If it is set, a connection is used only after this witness has accepted the enclosure.
  std::shared_ptr<EnclosureWitness> witness;
};

}  // namespace dyad
