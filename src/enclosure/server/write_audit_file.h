// The write audit as an append-only text file, with one line for each change of a volume's writer.
#pragma once

#include <memory>
#include <string>

#include "enclosure/server/write_audit.h"

namespace dyad::enclosure {

// Creates the file at `path`, or continues it.
StatusOr<std::unique_ptr<WriteAudit>> open_write_audit_file(const std::string& path);

// Runs SingleWriterChecker over the file, which may be in use, and returns its record count.
// kDataLoss reports a violation, with its line.
StatusOr<uint64_t> check_write_audit_file(const std::string& path);

}  // namespace dyad::enclosure
