// A second drive directory, on which the enclosure can be started by mistake.
#pragma once

#include "lab/array/lab_array.h"

namespace dyad::lab {

// These two require a stopped enclosure.
Status copy_drives_to_spare(const ArrayLayout& layout);
// Without an earlier copy, the spare drives are blank.
Status start_enclosure_on_spare(const LabArray& array);

}  // namespace dyad::lab
