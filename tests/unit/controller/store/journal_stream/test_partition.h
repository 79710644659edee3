// A partition in `solo` whose caches are lost at each crash. It has real logs and replays, and a
// model of what hosts were told.
#pragma once

#include "controller/datapath/journal/journal_replay.h"
#include "controller/store/journal_stream/journal_stream.h"
#include "recycling_store.h"

namespace dyad {

constexpr StoreGeometry full_geometry{.unit_bytes = 4 * mib,
                                      .max_fragment_bytes = 256 * kib,
                                      .region_unit_count = 4,
                                      .root_slot_bytes = 256 * kib};

struct TestSettings {
  StoreGeometry geometry = tiny_geometry;
  JournalStreamOptions options;
  uint32_t volume_count = 3;
  uint64_t cache_frame_count = 400;
  size_t max_section_bytes = 6 * kib;
};

struct ModelRecord {
  RecordDescriptor descriptor;
  std::string data;
};

struct VolumeModel {
  RecoveryRecord record{.epoch_starts = {{first_epoch, 1}}};
  Lsn checkpoint_lsn = 0;
  Lsn exposed_lsn = 0;                 // Acknowledged, or readable after a takeover.
  std::map<Lsn, ModelRecord> records;  // The latest attempt at each LSN above the checkpoint.
  bool is_offline = false;             // From the next takeover on.
  bool is_deleted = false;
};

enum class RecordMix : uint8_t { pages, all_kinds };

class TestPartition {
 public:
  enum class VolumeState : uint8_t { offline, replaying, journaling, serving, damaged };

  struct Volume {
    VolumeState state = VolumeState::offline;
    std::optional<VolumeLog> log;
    std::unique_ptr<JournalReader> reader;
    std::optional<JournalReplay> replay;
    std::unique_ptr<JournalSink> sink;
  };

  TestPartition(uint64_t seed, const TestSettings& settings);
  ~TestPartition();

  // Crashes the holder, if there is one, and begins the takeover by the next.
  void take_over();
  void crash();
  // Returns whether every volume that is not offline serves in time.
  bool wait_until_serving(Duration timeout = 10s);
  bool wait_until_acknowledged(Duration timeout = 10s);
  void run_for(Duration duration);

  // Returns false if the volume admits no write now.
  bool write_record(VolumeId volume_id, RecordMix mix);
  void advance_checkpoint(VolumeId volume_id, Lsn lsn);
  // Expects that the journal returns each exposed record above the checkpoint, with its data.
  void verify_records();

  JournalStream& get_stream();
  RecyclingStore& get_store();
  MemoryDrives& get_drives();
  Volume& get_volume(VolumeId volume_id);

  StoreFixture fixture;
  const TestSettings settings;
  DurableRoot root;
  std::map<VolumeId, VolumeModel> models;
  std::function<void(VolumeId, Lsn)> on_acknowledged;

 private:
  struct Holder;

  bool may_replay(VolumeId volume_id, Epoch epoch, Lsn first_lsn, Lsn last_lsn) const;
  void poll_volume(VolumeId volume_id);
  void poll_replay(VolumeId volume_id);
  void verify_volume(VolumeId volume_id);

  Epoch epoch_ = first_epoch;
  std::unique_ptr<Holder> holder_;
};

}  // namespace dyad
