// The file or the pipe of an export or an import. The path "-" is standard output or input.
#pragma once

#include <cstdio>
#include <memory>

#include "common/base/bytes.h"
#include "common/base/status.h"

namespace dyad::cli {

class StreamFile {
 public:
  static StatusOr<StreamFile> open_input(const std::string& path);
  // A regular file is written as PATH.partial, so that `path` never has an incomplete stream.
  static StatusOr<StreamFile> open_output(const std::string& path);

  // Returns less than the size of `output` only at the end of the input.
  StatusOr<size_t> read_bytes(MutableBytes output);
  // It also recognizes a path such as /dev/stdout.
  bool is_standard_output() const;
  Status write_bytes(Bytes bytes);
  // Makes the output durable, and gives it its name. Without this call, it is deleted.
  Status finish_output();

 private:
  struct Closer {
    std::string partial_path;
    void operator()(std::FILE* file) const;
  };

  static StatusOr<StreamFile> open_path(const std::string& path, int flags, bool is_partial);

  std::string path_;
  std::unique_ptr<std::FILE, Closer> file_;
};

}  // namespace dyad::cli
