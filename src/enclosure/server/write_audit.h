// The enclosure's own record of who writes each volume, and the single-writer check over it.
#pragma once

#include <map>

#include "common/base/ids.h"
#include "common/base/status.h"

namespace dyad::enclosure {

struct VolumeWriter {
  VolumeId volume_id = 0;
  Epoch epoch = 0;
  Slot slot = Slot::a;
  BootId boot_id = 0;

  bool operator==(const VolumeWriter&) const = default;
};

// Returns text such as "volume=3 epoch=2 slot=a boot=00000000075bcd15".
std::string format_writer(const VolumeWriter& writer);

class WriteAudit {
 public:
  virtual ~WriteAudit() = default;
  // Every drive reactor calls it, concurrently: before each change of a drive, and also after an
  // asynchronous one that no fence has abandoned. `writer` comes from the command and its
  // connection, not from the table.
  virtual void record_write(const VolumeWriter& writer) = 0;
};

// Checks that no epoch writes a volume after a later one, and that each epoch has one writer.
class SingleWriterChecker {
 public:
  // Call it in execution order.
  Status check_write(const VolumeWriter& writer);

 private:
  std::map<VolumeId, VolumeWriter> last_writers_;
};

}  // namespace dyad::enclosure
