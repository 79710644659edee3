// Reed-Solomon with two parities over GF(2^8), as in RAID 6: P is the sum of the data columns, and
// Q weights column i with 2^i. So with one data column, both parities are copies of it.
#pragma once

#include <bitset>

#include "common/format/store_geometry.h"

namespace dyad {

using ColumnSet = std::bitset<max_column_count>;

// In both functions, all columns have the same length, which is at least 64 bytes.

// `data` has 1 to max_data_width columns.
void compute_parity(std::span<const Bytes> data, MutableBytes parity_p, MutableBytes parity_q);

// Computes the column `column_index` from those that are not `missing`. `columns` has the data and
// then P and Q. At most two are missing, `column_index` among them, and they are not read.
void reconstruct_column(std::span<const Bytes> columns, ColumnSet missing, uint32_t column_index,
                        MutableBytes output);

}  // namespace dyad
