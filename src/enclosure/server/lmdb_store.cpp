#include "enclosure/server/lmdb_store.h"

#include <fcntl.h>

#include "common/base/log.h"
#include "common/base/process_setup.h"
#include "common/format/features.h"
#include "common/io/mapped_file.h"
#include "common/protocol/enclosure_codec.h"

namespace dyad::enclosure {
namespace {

// The first byte of a key, so the version is the first record. Markers are
// records of their own, adjacent to each other, so that updating all of them rewrites few pages.
enum class StoreRecordKind : uint8_t {
  version,
  identity,
  generation,
  cache,
  marker,
  reservation,
  // Version 2 adds the following.
  counters,
  runs,
  digest,
  // Format level 4 adds the following. The rest of its key is a qualified key.
  keyed_record,
};

// It covers all other records, so a page of an earlier commit cannot pass for a current one.
struct StoreDigest {
  uint64_t record_count = 0;
  uint64_t checksum_sum = 0;

  bool operator==(const StoreDigest&) const = default;
};

struct StoreContents {
  uint64_t version = 0;
  std::optional<MediaIdentity> identity;
  std::optional<StoreDigest> digest;
  StoredState state;
  RecordSet::Builder records;
};

template <WireStruct T>
std::string encode_struct(const T& value) {
  return std::string(view_text(view_struct(value)));
}

template <WireStruct T>
Status decode_struct(Bytes value, T& output) {
  if (value.size() != sizeof(T)) {
    return make_input_error("a record has {} bytes, expected {}", value.size(), sizeof(T));
  }
  output = *take_struct<T>(value);
  return {};
}

std::string make_key(StoreRecordKind kind, uint64_t id = 0) {
  return encode_struct(kind) + encode_struct(id);
}

std::string make_record_key(std::string_view qualified_key) {
  return encode_struct(StoreRecordKind::keyed_record).append(qualified_key);
}

std::vector<LmdbDatabase::Mutation> encode_update(const StateUpdate& update) {
  std::vector<LmdbDatabase::Mutation> mutations;
  if (update.generation) {
    mutations.push_back({make_key(StoreRecordKind::generation), encode_struct(*update.generation)});
  }
  wire::ReservationEntry entry;
  for (const auto& [volume_id, reservation] : update.reservations) {
    entry.Clear();
    encode_reservation(volume_id, reservation, entry);
    entry.clear_marker();
    mutations.push_back(
        {make_key(StoreRecordKind::reservation, volume_id), entry.SerializeAsString()});
  }
  for (const auto& [volume_id, marker] : update.markers) {
    mutations.push_back({make_key(StoreRecordKind::marker, volume_id), encode_struct(marker)});
  }
  for (const VolumeId volume_id : update.removed_volumes) {
    mutations.push_back({make_key(StoreRecordKind::reservation, volume_id), std::nullopt});
    mutations.push_back({make_key(StoreRecordKind::marker, volume_id), std::nullopt});
  }
  for (const auto& [cache_id, record] : update.caches) {
    mutations.push_back({make_key(StoreRecordKind::cache, cache_id), encode_struct(record)});
  }
  for (const CacheId cache_id : update.removed_caches) {
    mutations.push_back({make_key(StoreRecordKind::cache, cache_id), std::nullopt});
  }
  update.records.visit_records([&](const KeyedRecord& record) {
    mutations.push_back({make_record_key(record.key), std::string(record.value)});
  });
  for (const auto& [key, value] : update.record_changes) {
    mutations.push_back({make_record_key(key), value});
  }
  return mutations;
}

Status decode_version(Bytes value, uint64_t& version) {
  RETURN_IF_ERROR(decode_struct(value, version));
  return version == 1 || version == 2 ? Status()
                                      : make_input_error("unsupported format version {}", version);
}

Status decode_runs(Bytes value, std::optional<StoreHistory>& history) {
  if (!history || value.empty() || value.size() % sizeof(StoreRun) != 0) {
    return make_input_error("the record of runs is malformed, or has no counters");
  }
  while (const auto run = take_struct<StoreRun>(value)) {
    history->runs.push_back(*run);
  }
  return {};
}

uint64_t get_last_run_id(const std::optional<StoreHistory>& history) {
  return history && !history->runs.empty() ? history->runs.back().id : 0;
}

// The version and the runs change only together with the last run's ID.
void encode_history(const StoreHistory& history, uint64_t stored_run_id,
                    std::vector<LmdbDatabase::Mutation>& mutations) {
  mutations.push_back({make_key(StoreRecordKind::counters), encode_struct(history.counters)});
  if (get_last_run_id(history) != stored_run_id) {
    mutations.push_back({make_key(StoreRecordKind::version), encode_struct<uint64_t>(2)});
    mutations.push_back({make_key(StoreRecordKind::runs),
                         std::string(view_text(std::as_bytes(std::span(history.runs))))});
  }
}

Status decode_reservation_record(Bytes value, Reservation& output) {
  wire::ReservationEntry entry;
  if (!entry.ParseFromArray(value.data(), static_cast<int>(value.size()))) {
    return make_input_error("a reservation record is malformed");
  }
  entry.set_marker(output.marker);  // Marker records come first.
  ASSIGN_OR_RETURN(output, decode_reservation(entry));
  return {};
}

Status decode_record(Bytes key, Bytes value, StoreContents& contents) {
  const auto kind = take_struct<StoreRecordKind>(key);
  uint64_t id = 0;
  if (kind != StoreRecordKind::keyed_record) {
    RETURN_IF_ERROR(decode_struct(key, id));
  }
  ReservationTable& table = contents.state.table;
  switch (*kind) {
    case StoreRecordKind::version:
      return decode_version(value, contents.version);
    case StoreRecordKind::identity:
      return decode_struct(value, contents.identity.emplace());
    case StoreRecordKind::generation:
      return decode_struct(value, table.generation);
    case StoreRecordKind::cache:
      return decode_struct(value, contents.state.caches[id]);
    case StoreRecordKind::marker:
      return decode_struct(value, table.reservations[static_cast<VolumeId>(id)].marker);
    case StoreRecordKind::reservation:
      return decode_reservation_record(value, table.reservations[static_cast<VolumeId>(id)]);
    case StoreRecordKind::counters:
      contents.state.history = StoreHistory();
      return decode_struct(value, contents.state.history->counters);
    case StoreRecordKind::runs:
      return decode_runs(value, contents.state.history);
    case StoreRecordKind::digest:
      contents.digest = StoreDigest();
      return decode_struct(value, *contents.digest);
    case StoreRecordKind::keyed_record:
      return contents.records.add_record({.key = view_text(key), .value = view_text(value)});
  }
  return make_input_error("unknown record kind {}", static_cast<int>(*kind));
}

StatusOr<LmdbDatabase> create_empty_database(const std::string& path,
                                             const MediaIdentity& identity) {
  ASSIGN_OR_RETURN(LmdbDatabase database, LmdbDatabase::create(path));
  RETURN_IF_ERROR(
      database.commit_mutations({{make_key(StoreRecordKind::version), encode_struct<uint64_t>(1)},
                                 {make_key(StoreRecordKind::identity), encode_struct(identity)}}));
  return database;
}

}  // namespace

LmdbStore::LmdbStore(std::string path, StatusOr<LmdbDatabase> database)
    : path_(std::move(path)), database_(std::move(database)) {
  const auto directory = open_file(path_.substr(0, path_.rfind('/') + 1) + ".", O_RDONLY);
  is_in_memory_ =
      database_.ok() ? database_->is_in_memory() : directory.ok() && is_on_tmpfs(*directory);
  if (!is_in_memory_) {
    // The pool keeps its one thread, and a takeover may be waiting for any of its commits.
    commit_worker_.submit_work([] { raise_thread_priority(); });
  }
}

Status LmdbStore::create(const std::string& path, const MediaIdentity& identity) {
  return create_empty_database(path, identity).status();
}

StatusOr<std::unique_ptr<LmdbStore>> LmdbStore::open(const std::string& path) {
  ASSIGN_OR_RETURN(LmdbDatabase database, LmdbDatabase::open(path));
  std::unique_ptr<LmdbStore> store(new LmdbStore(path, std::move(database)));
  RETURN_IF_ERROR(store->load_state().status());
  return store;
}

std::unique_ptr<LmdbStore> LmdbStore::make_lost(const std::string& path,
                                                const MediaIdentity& identity,
                                                const Status& cause) {
  std::unique_ptr<LmdbStore> store(new LmdbStore(path, cause));
  store->identity_ = identity;
  return store;
}

StatusOr<StoredState> LmdbStore::load_state() {
  RETURN_IF_ERROR(database_.status());
  StoreContents contents;
  record_checksums_.clear();
  checksum_sum_ = 0;
  RETURN_IF_ERROR(database_->visit_records([&](Bytes key, Bytes value) {
    const Status status = decode_record(key, value, contents);
    if (key.front() != static_cast<std::byte>(StoreRecordKind::digest)) {
      const uint32_t checksum = compute_record_checksum(key, value);
      record_checksums_.emplace(view_text(key), checksum);
      checksum_sum_ += checksum;
    }
    return status.ok() ? status : make_input_error("{}: {}", path_, get_message(status));
  }));
  if (contents.version == 0 || !contents.identity) {
    return make_error(StatusCode::kDataLoss, "{} has no version or no enclosure ID", path_);
  }
  stored_run_id_ = get_last_run_id(contents.state.history);
  const StoreDigest digest{record_checksums_.size(), checksum_sum_};
  if (contents.version == 2 ? contents.digest != digest || stored_run_id_ == 0
                            : contents.digest || contents.state.history) {
    return make_error(StatusCode::kDataLoss, "{} is corrupt: its records do not match its digest",
                      path_);
  }
  identity_ = *contents.identity;
  format_level_ = find_format_level(contents.state.table.reservations).value_or(0);
  contents.state.enclosure_id = identity_.enclosure_id;
  contents.state.table.drive_bytes = identity_.drive_bytes;
  contents.state.table.records = contents.records.take_set();
  derive_drive_use(contents.state);
  return std::move(contents.state);
}

// A failed update is repeated before any other, so the checksums need not be rolled back.
Status LmdbStore::store_update(const StateUpdate& update) {
  std::vector<LmdbDatabase::Mutation> mutations = encode_update(update);
  if (update.history) {
    encode_history(*update.history, stored_run_id_, mutations);
  }
  for (const auto& [key, value] : mutations) {
    uint32_t& checksum = record_checksums_[key];
    checksum_sum_ -= checksum;
    if (value) {
      checksum = compute_record_checksum(view_bytes(key), view_bytes(*value));
      checksum_sum_ += checksum;
    } else {
      record_checksums_.erase(key);
    }
  }
  if (update.history) {
    mutations.push_back({make_key(StoreRecordKind::digest),
                         encode_struct(StoreDigest{record_checksums_.size(), checksum_sum_})});
  }
  // The file may have been overwritten with another enclosure's.
  const LmdbDatabase::Mutation identity{make_key(StoreRecordKind::identity),
                                        encode_struct(identity_)};
  RETURN_IF_ERROR(database_->commit_mutations(mutations, &identity));
  format_level_ = find_format_level(update.reservations).value_or(format_level_);
  const bool are_secrets_encrypted = has_feature(format_level_, Feature::encrypted_secrets);
  // An old configuration has the sealed key of a volume that was deleted since.
  const bool has_deleted_key =
      has_feature(format_level_, Feature::store) && !update.removed_volumes.empty();
  if ((std::exchange(may_have_clear_secrets_, !are_secrets_encrypted) && are_secrets_encrypted) ||
      has_deleted_key) {
    if (const Status status = database_->erase_old_values(mutations); !status.ok()) {
      log_warning("old values may remain in the store: {}", get_message(status));
    }
  }
  stored_run_id_ = get_last_run_id(update.history);
  return {};
}

// The new file gets its name once it is complete.
Status LmdbStore::store_snapshot(const StateUpdate& snapshot) {
  const std::string temporary_path = path_ + ".tmp";
  ASSIGN_OR_RETURN(LmdbDatabase database, create_empty_database(temporary_path, identity_));
  database_ = std::move(database);
  RETURN_IF_ERROR(load_state().status());
  RETURN_IF_ERROR(store_update(snapshot));
  return database_->rename_file(path_);
}

void LmdbStore::commit_update(std::shared_ptr<const StateUpdate> update, Reactor& reactor,
                              Callback<void(Status)> on_done) {
  auto work = [this, update = std::move(update), &reactor, on_done = std::move(on_done)]() mutable {
    post_result(reactor, std::move(on_done),
                update->is_snapshot ? store_snapshot(*update) : store_update(*update));
  };
  if (is_in_memory_) {
    work();
  } else {
    commit_worker_.submit_work(std::move(work));
  }
}

}  // namespace dyad::enclosure
