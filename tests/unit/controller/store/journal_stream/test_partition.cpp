#include "test_partition.h"

#include <gtest/gtest.h>

#include "common/base/checksum.h"
#include "controller/datapath/cache/cache_scan.h"
#include "support/memory_cache_medium.h"

namespace dyad {
namespace {

MapKey get_record_key(const RecordDescriptor& record) {
  return {record.page_index, record.volume_id, first_version_id};
}

constexpr FrameBudget frame_budget(8 * kib);

FamilyKey make_key(VolumeId volume_id) {
  FamilyKey key;
  sim::Random(volume_id).fill_bytes(key);
  return key;
}

// Every sector begins with its own random word.
std::string generate_data(sim::Random& random, size_t length_bytes) {
  std::string data(length_bytes, 'x');
  for (size_t offset = 0; offset < length_bytes; offset += sector_bytes) {
    random.fill_bytes(std::as_writable_bytes(std::span(data)).subspan(offset, 8));
  }
  return data;
}

ModelRecord generate_record(sim::Random& random, RecordMix mix) {
  RecordDescriptor descriptor{
      .page_index = random.draw_index(mix == RecordMix::pages ? 1 << 30 : 64),
      .kind = RecordKind::data,
      .sector_count = sectors_per_page};
  if (mix == RecordMix::all_kinds && random.draw_percent(60)) {
    descriptor.kind =
        random.choose_value({RecordKind::data, RecordKind::pattern, RecordKind::zero_range});
    const bool has_sectors = descriptor.has_sectors();
    descriptor.first_sector = has_sectors ? random.draw_index(sectors_per_page) : 0;
    descriptor.sector_count =
        has_sectors ? random.draw_between(1, sectors_per_page - descriptor.first_sector) : 0;
    descriptor.argument = has_sectors ? random.draw_bits() : random.draw_between(1, 4);
  }
  std::string data = generate_data(random, descriptor.get_payload_bytes());
  if (descriptor.kind == RecordKind::data) {
    descriptor.argument = compute_crc32c(view_bytes(data));
  }
  return {descriptor, std::move(data)};
}

}  // namespace

struct TestPartition::Holder {
  Holder(TestPartition& partition, Epoch epoch)
      : holder(partition.fixture, {.epoch = epoch, .geometry = partition.settings.geometry}),
        store(holder.context, partition.fixture.get_random(), partition.root,
              partition.settings.max_section_bytes),
        stream(holder.context, store, store,
               std::bind_front(&TestPartition::may_replay, &partition), partition.settings.options),
        medium(make_blank_cache_file(partition.settings.cache_frame_count)),
        frames(partition.settings.cache_frame_count),
        cache(CacheFile::open(medium, *medium.open()).value(), frames, frame_budget, 1) {
    CacheScan scan(cache.file, frames, frame_budget, 1, {});
    scan.scan_part(0);
    scan.release_free_frames(0, cache.frames);
    stream.open();
  }

  Callback<void()> make_waker(VolumeId volume_id) {
    return [this, volume_id] { polls.at(volume_id)->schedule(); };
  }

  TestHolder holder;
  RecyclingStore store;
  JournalStream stream;
  MemoryCacheMedium medium;
  FramePool frames;
  ShardCache cache;
  std::map<VolumeId, FamilyCipher> ciphers;
  std::map<VolumeId, std::unique_ptr<DeferredCall>> polls;
  std::map<VolumeId, Volume> volumes;
};

TestPartition::TestPartition(uint64_t seed, const TestSettings& settings)
    : fixture(seed), settings(settings) {
  for (VolumeId volume_id = 1; volume_id <= settings.volume_count; ++volume_id) {
    models[volume_id];
  }
}

TestPartition::~TestPartition() = default;

JournalStream& TestPartition::get_stream() { return holder_->stream; }
RecyclingStore& TestPartition::get_store() { return holder_->store; }
MemoryDrives& TestPartition::get_drives() { return holder_->holder.drives; }
TestPartition::Volume& TestPartition::get_volume(VolumeId volume_id) {
  return holder_->volumes.at(volume_id);
}

void TestPartition::crash() { holder_.reset(); }

void TestPartition::take_over() {
  crash();
  holder_ = std::make_unique<Holder>(*this, ++epoch_);
  for (const auto& [volume_id, model] : models) {
    Volume& volume = holder_->volumes[volume_id];
    if (model.is_offline || model.is_deleted) {
      continue;
    }
    FamilyCipher& cipher = holder_->ciphers.emplace(volume_id, make_key(volume_id)).first->second;
    holder_->polls[volume_id] = fixture.get_reactor().create_deferred_call(
        std::bind_front(&TestPartition::poll_volume, this, volume_id));
    volume.log.emplace(holder_->cache, volume_id, volume_id).release_through(model.checkpoint_lsn);
    if (model.record.has_journal()) {
      volume.state = VolumeState::replaying;
      volume.reader =
          get_stream().create_reader(*volume.log, cipher, holder_->make_waker(volume_id));
      volume.replay.emplace(*volume.log, *volume.reader, model.record,
                            JournalReplay::DamagePolicy::fail, JournalReplay::SpacePolicy::omit,
                            [this] { return holder_->cache.frames.ensure_available(1); });
    } else {
      volume.state = VolumeState::journaling;
      volume.sink = get_stream().create_sink(*volume.log, cipher, get_record_key,
                                             holder_->make_waker(volume_id));
    }
    holder_->polls[volume_id]->schedule();
  }
}

bool TestPartition::wait_until_serving(Duration timeout) {
  return fixture.run_until(
      [this] {
        return std::ranges::all_of(holder_->volumes, [](const auto& entry) {
          return entry.second.state == VolumeState::offline ||
                 entry.second.state == VolumeState::serving;
        });
      },
      timeout);
}

bool TestPartition::wait_until_acknowledged(Duration timeout) {
  return fixture.run_until(
      [this] {
        return std::ranges::all_of(holder_->volumes, [](const auto& entry) {
          const std::optional<VolumeLog>& log = entry.second.log;
          return !log || log->get_commit_lsn() == log->get_last_lsn();
        });
      },
      timeout);
}

void TestPartition::run_for(Duration duration) {
  bool has_expired = false;
  const auto timer = fixture.get_reactor().create_timer([&] { has_expired = true; });
  timer->start(duration);
  fixture.run_until([&] { return has_expired; });
}

bool TestPartition::write_record(VolumeId volume_id, RecordMix mix) {
  Volume& volume = get_volume(volume_id);
  if (volume.state != VolumeState::serving || !volume.sink->is_ready() ||
      !volume.sink->has_space(0, /*is_checkpoint_stalled=*/false)) {
    return false;
  }
  // A replay needs a frame for every record above the checkpoint, in the worst case.
  size_t record_count = 0;
  for (const auto& [id, model] : models) {
    record_count += model.records.size();
  }
  if (record_count + 1 >= settings.cache_frame_count ||
      !holder_->cache.frames.ensure_available(1)) {
    return false;
  }
  ModelRecord record = generate_record(fixture.get_random(), mix);
  RecordDescriptor& descriptor = record.descriptor;
  descriptor.lsn = volume.log->get_last_lsn() + 1;
  descriptor.volume_id = volume_id;
  descriptor.epoch = epoch_;
  descriptor.commit_distance = descriptor.lsn - volume.log->get_commit_lsn();
  descriptor.update_checksum();
  volume.log->append(descriptor, view_bytes(record.data));
  models.at(volume_id).records[volume.log->get_last_lsn()] = std::move(record);
  holder_->polls.at(volume_id)->schedule();
  return true;
}

void TestPartition::advance_checkpoint(VolumeId volume_id, Lsn lsn) {
  Volume& volume = get_volume(volume_id);
  VolumeModel& model = models.at(volume_id);
  if (volume.state == VolumeState::serving) {
    model.checkpoint_lsn = std::clamp(lsn, model.checkpoint_lsn, volume.log->get_commit_lsn());
    model.records.erase(model.records.begin(), model.records.upper_bound(model.checkpoint_lsn));
    volume.log->release_through(model.checkpoint_lsn);
    get_stream().note_checkpoint();
  }
}

void TestPartition::verify_records() {
  get_stream().check_invariants();
  for (const auto& [volume_id, volume] : holder_->volumes) {
    if (volume.state == VolumeState::serving) {
      verify_volume(volume_id);
    }
  }
}

bool TestPartition::may_replay(VolumeId volume_id, Epoch epoch, Lsn first_lsn, Lsn last_lsn) const {
  const VolumeModel& model = models.at(volume_id);
  first_lsn = std::max({first_lsn, model.checkpoint_lsn + 1, model.record.journal_start_lsn});
  return !model.is_deleted && first_lsn <= last_lsn && !model.record.is_cut_off(epoch, first_lsn);
}

void TestPartition::poll_volume(VolumeId volume_id) {
  Volume& volume = get_volume(volume_id);
  VolumeModel& model = models.at(volume_id);
  if (volume.state == VolumeState::replaying) {
    poll_replay(volume_id);
  }
  if (volume.sink == nullptr) {
    return;
  }
  volume.sink->poll();
  volume.sink->check_invariants();
  const Lsn marked_lsn = volume.sink->get_marked_lsn();
  const Lsn last_lsn = volume.log->get_last_lsn();
  // As in VolumeTakeover, an epoch begins with uncommitted records if the journal rejects them.
  if (volume.state == VolumeState::journaling &&
      (marked_lsn == last_lsn || volume.sink->has_been_rejected())) {
    EXPECT_GE(last_lsn, model.exposed_lsn) << "volume_id=" << volume_id;
    model.record.mode = VolumeMode::solo;
    model.record.begin_epoch(epoch_, last_lsn + 1, model.checkpoint_lsn);
    model.records.erase(model.records.upper_bound(last_lsn), model.records.end());
    volume.state = VolumeState::serving;
  }
  if (volume.state == VolumeState::serving) {
    volume.log->commit_through(marked_lsn);
    for (; model.exposed_lsn < marked_lsn; ++model.exposed_lsn) {
      if (on_acknowledged) {
        on_acknowledged(volume_id, model.exposed_lsn + 1);
      }
    }
  }
}

void TestPartition::poll_replay(VolumeId volume_id) {
  Volume& volume = get_volume(volume_id);
  JournalReplay::State state = JournalReplay::State::runnable;
  while (state == JournalReplay::State::runnable) {
    state = volume.replay->poll();
  }
  if (state == JournalReplay::State::waiting) {
    return;
  }
  EXPECT_NE(state, JournalReplay::State::cache_full);
  volume.replay.reset();
  volume.reader.reset();
  volume.state = VolumeState::damaged;
  if (state == JournalReplay::State::complete) {
    volume.state = VolumeState::journaling;
    volume.sink = get_stream().create_sink(*volume.log, holder_->ciphers.at(volume_id),
                                           get_record_key, holder_->make_waker(volume_id));
  }
}

void TestPartition::verify_volume(VolumeId volume_id) {
  SCOPED_TRACE(testing::Message() << "volume_id=" << volume_id << " epoch=" << epoch_);
  const VolumeModel& model = models.at(volume_id);
  VolumeLog& log = *get_volume(volume_id).log;
  const auto reader = get_stream().create_reader(log, holder_->ciphers.at(volume_id), [] {});
  size_t pending_count = 0;
  reader->on_data = [&](const RecordDescriptor& descriptor, Finding finding, Bytes data) {
    EXPECT_EQ(finding, Finding::intact) << "lsn=" << descriptor.lsn;
    EXPECT_TRUE(view_text(data) == model.records.at(descriptor.lsn).data);
    --pending_count;
  };
  reader->start_scan(model.checkpoint_lsn + 1, JournalEvidence(model.record, 0));
  const Lsn exposed_lsn = model.exposed_lsn;
  for (Lsn lsn = model.checkpoint_lsn + 1; lsn <= exposed_lsn; ++lsn) {
    ASSERT_TRUE(fixture.run_until(
        [&] { return reader->find_descriptor(lsn).finding != Finding::pending; }));
    const RecordDescriptor& expected = model.records.at(lsn).descriptor;
    ASSERT_TRUE(reader->find_descriptor(lsn).descriptor == expected) << "lsn=" << lsn;
    const CachedRecord* cached = log.find_record(lsn);
    ASSERT_TRUE(cached == nullptr || cached->descriptor == expected) << "lsn=" << lsn;
    reader->request_data(expected);
    ++pending_count;
  }
  ASSERT_TRUE(fixture.run_until([&] { return !reader->poll(); }));
  EXPECT_EQ(pending_count, 0);
}

}  // namespace dyad
