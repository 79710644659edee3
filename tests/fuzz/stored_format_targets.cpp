#include "fuzz/pool_image.h"
#include "fuzz/shard_fixture.h"
#include "fuzz/targets.h"

namespace dyad::fuzz {
namespace {

std::vector<Record> generate_log(Input& input, Lsn checkpoint_lsn, size_t max_record_count) {
  std::vector<Record> records(input.take_index(max_record_count + 1));
  Lsn commit_lsn = checkpoint_lsn;
  for (Lsn lsn = checkpoint_lsn + 1; Record & record : records) {
    commit_lsn += input.take_index(lsn - commit_lsn);
    record = generate_record(input, lsn++, commit_lsn);
  }
  return records;
}

std::string compute_contents(const std::vector<Record>& records, Lsn last_lsn) {
  std::string contents(volume_bytes, '\0');
  for (const auto& [descriptor, data] : records) {
    const std::string sectors = descriptor.kind == RecordKind::data
                                    ? data
                                    : std::string(descriptor.get_page_count() * page_bytes, '\0');
    if (descriptor.lsn <= last_lsn) {
      contents.replace(descriptor.get_volume_offset(), sectors.size(), sectors);
    }
  }
  return contents;
}

// Returns the parts of the file that are in use.
std::vector<MutableBytes> write_cache_file(Input& input, CacheMedium& medium,
                                           const std::vector<Record>& records) {
  const MutableBytes memory = medium.open().value();
  CacheFile file = CacheFile::open(medium, memory).value();
  std::vector<MutableBytes> parts{memory.first(64), memory.subspan(page_bytes, 16)};
  const auto record_count = static_cast<uint32_t>(records.size());
  for (FrameIndex frame = 0; frame < record_count; ++frame) {
    const auto& [descriptor, data] = records[frame];
    if (descriptor.is_well_formed() && descriptor.get_data_bytes() == data.size()) {
      std::ranges::copy(view_bytes(data),
                        parts.emplace_back(file.get_data(frame, descriptor)).data());
    }
    file.store_descriptor(frame, descriptor);
    const Bytes stored = view_struct(file.get_descriptor(frame));
    parts.push_back(memory.subspan(stored.data() - memory.data(), stored.size()));
  }
  file.store_volume_entry(
      0, {.volume_id = input.mutate_number(test_volume_id),
          .complete_lsn = input.mutate_number<Lsn>(input.take_index(record_count + 1)),
          .record_count = input.mutate_number(record_count),
          .is_changing = input.take_bool()});
  const std::string prefix =
      CacheFile::make_prefix({.frame_count = input.mutate_number(cache_frame_count)});
  std::memcpy(memory.data(), prefix.data(), page_bytes);
  return parts;
}

void write_journal(Input& input, ShardFixture& fixture, const std::vector<Record>& records) {
  if (fixture.assignment.record.uses_journal_pool) {
    write_journal_pool(input, fixture, records);
    return;
  }
  const VolumeLayout& layout = fixture.assignment.target.layout;
  const auto write_mutated = [&](uint64_t address, std::string data) {
    input.mutate_bytes(std::as_writable_bytes(std::span(data)));
    CHECK(fixture.enclosure.write(layout.map_prefix(address, data.size()), view_bytes(data)).ok());
  };
  std::string descriptors(layout.journal_record_capacity * descriptor_bytes, '\0');
  for (Lsn lsn = fixture.assignment.checkpoint_lsn + 1; const auto& [descriptor, data] : records) {
    descriptors.replace(layout.get_descriptor_address(lsn), descriptor_bytes,
                        encode_message(input.mutate_struct(descriptor)));
    write_mutated(layout.get_journal_page_address(lsn++), data);
  }
  write_mutated(0, std::move(descriptors));
}

bool replay_journal(Input& input, bool uses_journal_pool) {
  ShardFixture fixture(VolumeMode::solo);
  fixture.assignment.record.uses_journal_pool = uses_journal_pool;
  const Lsn checkpoint_lsn = input.choose_value<Lsn>({0, 15, 500, UINT32_MAX - 3});
  fixture.assignment.checkpoint_lsn = checkpoint_lsn;
  const std::vector<Record> records =
      generate_log(input, checkpoint_lsn, input.choose_value({24, 24, 24, 160}));
  const bool has_defined_contents = input.get_mutation_count() == 0;
  write_journal(input, fixture, records);

  CHECK(fixture.boot_shard());
  if (!fixture.take_over_volume()) {
    CHECK(input.get_mutation_count() > 0 || records.size() > cache_frame_count);
    return false;
  }
  const Lsn last_lsn = fixture.get_progress().last_lsn;
  CHECK(input.get_mutation_count() > 0 || last_lsn == checkpoint_lsn + records.size());
  if (const auto contents = fixture.read_volume(); contents && has_defined_contents) {
    CHECK(contents == compute_contents(records, last_lsn));
  }
  fixture.check_volume_is_usable();
  return true;
}

}  // namespace

bool fuzz_cache_file(Input& input) {
  const bool is_mirrored = input.take_index(4) < 3;
  ShardFixture fixture(is_mirrored ? VolumeMode::mirrored : VolumeMode::solo);
  const std::vector<Record> records = generate_log(input, 0, cache_frame_count);
  const std::vector<MutableBytes> parts = write_cache_file(input, *fixture.medium, records);
  if (!is_mirrored) {
    write_journal(input, fixture, records);
  }
  // Mutations up to here have valid checksums, so the contents that they produce are undefined.
  const bool has_defined_contents = input.get_mutation_count() == 0;
  for (uint32_t count = input.take_index(3); count > 0; --count) {
    if (const MutableBytes part = parts[input.take_index(parts.size())]; !part.empty()) {
      part[input.take_index(part.size())] ^= input.take_value<std::byte>();
    }
  }

  if (!fixture.boot_shard() || !fixture.take_over_volume()) {
    return false;
  }
  if (const auto contents = fixture.read_volume(); contents && has_defined_contents) {
    CHECK(contents == compute_contents(records, records.size()));
  }
  fixture.check_volume_is_usable();
  return true;
}

bool fuzz_journal(Input& input) { return replay_journal(input, /*uses_journal_pool=*/false); }

bool fuzz_journal_pool(Input& input) { return replay_journal(input, /*uses_journal_pool=*/true); }

bool fuzz_recovery_record(Input& input) {
  RecoveryRecord record{
      .mode = input.mutate_number(input.choose_value({VolumeMode::solo, VolumeMode::mirrored})),
      .journal_start_lsn = input.mutate_number<Lsn>(1 + input.take_index(4)),
      .conversion_cursor = input.mutate_number<uint64_t>(input.take_index(2))};
  const Epoch last_epoch = first_epoch + input.take_index(4);
  for (uint64_t epoch = first_epoch; epoch <= last_epoch; ++epoch) {
    record.epoch_starts.push_back({input.mutate_number(epoch), input.mutate_number(2 * epoch - 1)});
  }
  const std::string encoded = input.mutate_message(encode_recovery_record(record));
  const auto decoded = decode_recovery_record(encoded);
  if (!decoded.ok()) {
    CHECK(input.get_mutation_count() > 0);
    return false;
  }
  CHECK(encode_recovery_record(*decoded) == encoded);

  ShardFixture fixture(decoded->mode);
  fixture.assignment.record = *decoded;
  fixture.assignment.target.epoch = std::max(last_epoch, decoded->get_established_epoch());
  if (fixture.assignment.target.epoch == UINT32_MAX) {
    return false;  // No later epoch exists, so the enclosure would refuse the fence.
  }
  write_journal(input, fixture, generate_log(input, 0, 8));
  if (fixture.boot_shard() && fixture.take_over_volume()) {
    fixture.check_volume_is_usable();
  }
  return true;
}

}  // namespace dyad::fuzz
