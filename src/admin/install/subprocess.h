#pragma once

#include <string>
#include <vector>

#include "common/base/status.h"

namespace dyad::install {

// Runs a program from PATH with `input` as its standard input, and fails unless it exits with 0.
// All its output goes to standard error.
Status run_program(const std::vector<std::string>& arguments, std::string_view input = {});
// The same with the file at `input_path`, of any size, as its standard input.
Status run_program_on_file(const std::vector<std::string>& arguments,
                           const std::string& input_path);
// The same with no input. It returns the program's standard output, of at most 64 KiB.
StatusOr<std::string> read_program_output(const std::vector<std::string>& arguments);

}  // namespace dyad::install
