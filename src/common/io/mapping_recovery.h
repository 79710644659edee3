#pragma once

#include "common/base/bytes.h"
#include "common/base/file.h"

namespace dyad {

// While it exists, an access to a shared file mapping survives two causes of SIGBUS:
//
// - If the file has been truncated, it is extended again, and the lost part reads as zeros.
// - If the disk cannot read a page, the page is overwritten with bytes of 0xff.
//
// The mapping's user must detect the lost contents with checksums.
class MappingRecovery {
 public:
  // `bytes` maps all of `file`. Both must outlive this object.
  MappingRecovery(const FileDescriptor& file, MutableBytes bytes);
  MappingRecovery(const MappingRecovery&) = delete;
  MappingRecovery& operator=(const MappingRecovery&) = delete;
  ~MappingRecovery();

  // These two are async-signal-safe.
  void restore_file_size() const;
  // Returns whether `address` is in the mapping, and its page is now readable.
  bool recover_page(const void* address) const;

 private:
  bool is_page_readable(off_t offset) const;

  const int descriptor_;
  const FileDescriptor direct_file_;  // Opened with O_DIRECT, if the file system allows that.
  const MutableBytes bytes_;
};

}  // namespace dyad
