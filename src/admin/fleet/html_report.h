#pragma once

#include <string>

#include "common/protocol/management.h"

namespace dyad::fleet {

// Converts a report's JSON document to one self-contained page.
std::string format_html_report(const api::Json& document);

}  // namespace dyad::fleet
