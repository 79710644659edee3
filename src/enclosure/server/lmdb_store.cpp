#include "enclosure/server/lmdb_store.h"
#include "common/base/process_setup.h"

#include "common/protocol/enclosure_codec.h"

namespace dyad::enclosure {
namespace {

constexpr uint64_t store_version = 1;

// The first byte of a key, so the version is the first record. Markers are records of their own,
// adjacent to each other, so that updating all of them rewrites few pages.
enum class RecordKind : uint8_t { version, identity, generation, cache, marker, reservation };

struct StoreContents {
  std::optional<MediaIdentity> identity;
  StoredState state;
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

std::string make_key(RecordKind kind, uint64_t id = 0) {
  return encode_struct(kind) + encode_struct(id);
}

std::vector<LmdbDatabase::Mutation> encode_update(const StateUpdate& update) {
  std::vector<LmdbDatabase::Mutation> mutations;
  if (update.generation) {
    mutations.push_back({make_key(RecordKind::generation), encode_struct(*update.generation)});
  }
  wire::ReservationEntry entry;
  for (const auto& [volume_id, reservation] : update.reservations) {
    entry.Clear();
    encode_reservation(volume_id, reservation, entry);
    entry.clear_marker();
    mutations.push_back({make_key(RecordKind::reservation, volume_id), entry.SerializeAsString()});
  }
  for (const auto& [volume_id, marker] : update.markers) {
    mutations.push_back({make_key(RecordKind::marker, volume_id), encode_struct(marker)});
  }
  for (const VolumeId volume_id : update.removed_volumes) {
    mutations.push_back({make_key(RecordKind::reservation, volume_id), std::nullopt});
    mutations.push_back({make_key(RecordKind::marker, volume_id), std::nullopt});
  }
  for (const auto& [cache_id, record] : update.caches) {
    mutations.push_back({make_key(RecordKind::cache, cache_id), encode_struct(record)});
  }
  for (const CacheId cache_id : update.removed_caches) {
    mutations.push_back({make_key(RecordKind::cache, cache_id), std::nullopt});
  }
  return mutations;
}

Status check_version(Bytes value) {
  uint64_t version = 0;
  RETURN_IF_ERROR(decode_struct(value, version));
  return version == store_version ? Status()
                                  : make_input_error("unsupported format version {}", version);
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
  const auto kind = take_struct<RecordKind>(key);
  uint64_t id = 0;
  RETURN_IF_ERROR(decode_struct(key, id));
  ReservationTable& table = contents.state.table;
  switch (*kind) {
    case RecordKind::version:
      return check_version(value);
    case RecordKind::identity:
      return decode_struct(value, contents.identity.emplace());
    case RecordKind::generation:
      return decode_struct(value, table.generation);
    case RecordKind::cache:
      return decode_struct(value, contents.state.caches[id]);
    case RecordKind::marker:
      return decode_struct(value, table.reservations[static_cast<VolumeId>(id)].marker);
    case RecordKind::reservation:
      return decode_reservation_record(value, table.reservations[static_cast<VolumeId>(id)]);
  }
  return make_input_error("unknown record kind {}", static_cast<int>(*kind));
}

StatusOr<StoreContents> load_contents(const LmdbDatabase& database) {
  StoreContents contents;
  RETURN_IF_ERROR(database.visit_records([&](Bytes key, Bytes value) {
    const Status status = decode_record(key, value, contents);
    return status.ok() ? status
                       : make_input_error("{}: {}", database.get_path(), get_message(status));
  }));
  return contents;
}

}  // namespace

LmdbStore::LmdbStore(LmdbDatabase database) : database_(std::move(database)) {
  if (!database_.is_in_memory()) {
    // The pool keeps its one thread, and a takeover may be waiting for any of its commits.
    commit_worker_.submit_work([] { raise_thread_priority(); });
  }
}

StatusOr<std::optional<MediaIdentity>> LmdbStore::load_identity() const {
  ASSIGN_OR_RETURN(const StoreContents contents, load_contents(database_));
  return contents.identity;
}

Status LmdbStore::store_identity(const MediaIdentity& identity) {
  return database_.commit_mutations({{make_key(RecordKind::version), encode_struct(store_version)},
                                     {make_key(RecordKind::identity), encode_struct(identity)}});
}

StatusOr<StoredState> LmdbStore::load_state() {
  ASSIGN_OR_RETURN(StoreContents contents, load_contents(database_));
  contents.state.table.drive_bytes = contents.identity.value_or(MediaIdentity()).drive_bytes;
  return std::move(contents.state);
}

void LmdbStore::commit_update(std::shared_ptr<const StateUpdate> update, Reactor& reactor,
                              Callback<void(Status)> on_done) {
  auto work = [this, update = std::move(update), &reactor, on_done = std::move(on_done)]() mutable {
    post_result(reactor, std::move(on_done), database_.commit_mutations(encode_update(*update)));
  };
  if (database_.is_in_memory()) {
    work();
  } else {
    commit_worker_.submit_work(std::move(work));
  }
}

}  // namespace dyad::enclosure
