#include "lab/history/sector_data.h"

#include <array>

#include "common/base/checksum.h"
#include "common/base/fast_random.h"
#include "common/base/limits.h"

namespace dyad::history {
namespace {

using Sector = std::array<uint64_t, sector_bytes / sizeof(uint64_t)>;
constexpr WriteId first_foreign_contents = uint64_t{1} << 32;

Sector generate_sector(uint64_t volume_key, uint64_t sector_index, WriteId write_id) {
  Sector sector;
  sector[0] = volume_key;
  sector[1] = sector_index;
  sector[2] = write_id;
  uint64_t state = mix_bits(mix_bits(volume_key + sector_index) + write_id);
  for (uint64_t& word : std::span(sector).subspan(3)) {
    state += 0x9E3779B97F4A7C15;
    const __uint128_t product = __uint128_t{state} * (state ^ 0xBF58476D1CE4E5B9);
    word = static_cast<uint64_t>(product ^ product >> 64);
  }
  return sector;
}

WriteId identify_sector(SectorAddress address, const Sector& sector, bool allow_foreign_data) {
  if (sector[2] == zero_contents && sector == Sector{}) {
    return zero_contents;
  }
  if (allow_foreign_data && sector[0] != address.volume_key) {
    return first_foreign_contents + compute_crc32c(view_struct(sector));
  }
  if (sector[2] < min_write_id || sector != generate_sector(sector[0], sector[1], sector[2])) {
    return corrupt_contents;
  }
  return sector[0] == address.volume_key && sector[1] == address.sector_index
             ? sector[2]
             : misdirected_contents;
}

}  // namespace

void generate_sectors(SectorAddress first, WriteId write_id, MutableBytes output) {
  for (size_t offset = 0; offset < output.size(); offset += sector_bytes) {
    const Sector sector = generate_sector(first.volume_key, first.sector_index++, write_id);
    std::memcpy(&output[offset], sector.data(), sector_bytes);
  }
}

void identify_sectors(SectorAddress first, Bytes input, std::vector<SectorRun>& contents,
                      bool allow_foreign_data) {
  contents.clear();
  for (; const auto sector = take_struct<Sector>(input); ++first.sector_index) {
    const WriteId write_id = identify_sector(first, *sector, allow_foreign_data);
    if (contents.empty() || contents.back().write_id != write_id) {
      contents.push_back({.write_id = write_id});
    }
    ++contents.back().sector_count;
  }
}

}  // namespace dyad::history
