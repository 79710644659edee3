#include "controller/store/stripe/erasure_code.h"

#include <gtest/gtest.h>

#include "sim/runtime/random.h"

namespace dyad {
namespace {

using Sector = std::array<std::byte, sector_bytes>;

std::vector<Sector> generate_row(size_t width, sim::Random& random) {
  std::vector<Sector> row(width + max_parity_count);
  for (Sector& sector : row) {
    random.fill_bytes(sector);
  }
  const std::vector<Bytes> data(row.begin(), row.end() - max_parity_count);
  compute_parity(data, row[width], row[width + 1]);
  return row;
}

TEST(ErasureCode, ReconstructsEveryPairOfColumnsAtEveryWidth) {
  sim::Random random(1);
  for (size_t width = 1; width <= max_data_width; ++width) {
    const std::vector<Sector> row = generate_row(width, random);
    for (uint32_t first = 0; first < row.size(); ++first) {
      for (uint32_t second = 0; second < row.size(); ++second) {
        std::vector<Bytes> columns(row.begin(), row.end());
        columns[first] = columns[second] = {};
        Sector result;
        reconstruct_column(columns, ColumnSet().set(first).set(second), first, result);
        ASSERT_EQ(result, row[first]) << width << ' ' << first << ' ' << second;
      }
    }
  }
}

// It pins the stored format, whatever a later version of the library generates.
TEST(ErasureCode, ComputesRaid6Parities) {
  sim::Random random(2);
  const std::vector<Sector> row = generate_row(max_data_width, random);
  for (size_t index = 0; index < sector_bytes; ++index) {
    uint32_t parity_p = 0;
    uint32_t parity_q = 0;
    for (size_t column = max_data_width; column-- > 0;) {
      const auto value = static_cast<uint32_t>(row[column][index]);
      parity_p ^= value;
      parity_q = (parity_q << 1) ^ (parity_q >= 0x80 ? 0x11d : 0) ^ value;
    }
    ASSERT_EQ(static_cast<uint32_t>(row[max_data_width][index]), parity_p);
    ASSERT_EQ(static_cast<uint32_t>(row[max_data_width + 1][index]), parity_q);
  }
}

}  // namespace
}  // namespace dyad
