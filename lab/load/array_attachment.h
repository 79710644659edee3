#pragma once

#include "admin/api_client/client.h"
#include "lab/load/load_run.h"

namespace dyad::load {

// What dyad-host needs from an array's management API: its addresses, its volumes' names, and a
// temporary host, which the destructor removes.
class ArrayAttachment {
 public:
  ArrayAttachment() = default;
  ArrayAttachment(const ArrayAttachment&) = delete;
  ArrayAttachment& operator=(const ArrayAttachment&) = delete;
  ~ArrayAttachment();

  // Fills in what `options` lacks. `location` is the value of --array.
  Status complete_options(const std::string& location, LoadOptions& options);

 private:
  std::optional<api::Client> client_;
  std::string host_name_;
};

}  // namespace dyad::load
