#include "controller/cache_boot.h"

#include "common/base/log.h"
#include "common/io/cache_encryption.h"

namespace dyad {
namespace {

Task<StatusOr<HeartbeatReply>> send_sequence(const BootHeartbeats& heartbeats, CacheId cache_id,
                                             uint64_t sequence) {
  const Heartbeat heartbeat{
      .cache_id = cache_id, .cache_sequence = sequence, .payload = heartbeats.payload};
  co_return co_await await_callback<StatusOr<HeartbeatReply>>(
      [&](auto on_reply) { heartbeats.client.exchange_heartbeat(heartbeat, on_reply); });
}

Task<uint64_t> query_max_sequence(const BootHeartbeats& heartbeats, CacheId cache_id) {
  for (;;) {
    if (const auto reply = co_await send_sequence(heartbeats, cache_id, 0); reply.ok()) {
      co_return reply->max_cache_sequence;
    }
  }
}

// Makes any copy of the file from before this boot stale, before the file changes.
Task<StatusOr<CacheFile>> claim_file(CacheMedium& medium, const BootHeartbeats& heartbeats,
                                     const StatusOr<MutableBytes>& memory) {
  auto file = memory.ok() ? CacheFile::open(medium, *memory) : memory.status();
  if (const Status status = file.ok() ? file->mark_unsynced() : file.status(); !status.ok()) {
    co_return status;
  }
  for (;;) {
    const uint64_t sequence = file->advance_sequence();
    const auto reply = co_await send_sequence(heartbeats, file->get_identity().cache_id, sequence);
    if (!reply.ok()) {
      continue;
    }
    if (const Status status = check_sequence_is_newest(sequence, reply->max_cache_sequence);
        !status.ok()) {
      file->get_header().invalidate(get_message(status));
      co_return status;
    }
    co_return file;
  }
}

// Fails with kNotFound or kDataLoss if a new file is needed.
Task<StatusOr<CacheFile>> open_existing_file(CacheMedium& medium, const BootHeartbeats& heartbeats,
                                             CacheIdentity expected) {
  auto memory = medium.open();
  if (!memory.ok()) {
    co_return memory.status();
  }
  const auto file = CacheFile::open(medium, *memory);
  // This firmware reads the array's format level, so it knows the format of the array's caches.
  const uint64_t cache_bytes = CacheFile::get_file_bytes(expected.frame_count);
  if (absl::IsInvalidArgument(file.status()) &&
      (memory->size() == cache_bytes || memory->size() == cache_bytes + encryption_header_bytes)) {
    co_return make_error(StatusCode::kDataLoss, "its header is corrupt");
  }
  if (!file.ok()) {
    co_return file;
  }
  const CacheIdentity& identity = file->get_identity();
  if (identity.array_uuid != expected.array_uuid) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "the cache file belongs to another array");
  }
  if (file->may_have_lost_pages()) {
    co_return make_error(StatusCode::kDataLoss, "its machine rebooted before it was synced");
  }
  const uint64_t max_sequence = co_await query_max_sequence(heartbeats, identity.cache_id);
  if (file->get_sequence() < max_sequence) {
    co_return make_error(StatusCode::kDataLoss,
                         "it is stale: sequence={}, but the enclosure has seen {}",
                         file->get_sequence(), max_sequence);
  }
  memory = co_await await_callback<StatusOr<MutableBytes>>(
      [&](auto on_mapped) { medium.start_use(on_mapped); });
  co_return co_await claim_file(medium, heartbeats, memory);
}

}  // namespace

Task<StatusOr<CacheFile>> open_cache_file(CacheMedium& medium, const BootHeartbeats& heartbeats,
                                          CacheIdentity new_identity) {
  auto file = co_await open_existing_file(medium, heartbeats, new_identity);
  if (absl::IsDataLoss(file.status())) {
    log_warning("quarantining the cache file: {}", get_message(file.status()));
  }
  if (absl::IsDataLoss(file.status()) || absl::IsNotFound(file.status())) {
    file = co_await create_cache_file(medium, heartbeats, new_identity);
  }
  co_return file;
}

Task<StatusOr<CacheFile>> create_cache_file(CacheMedium& medium, const BootHeartbeats& heartbeats,
                                            CacheIdentity identity) {
  log_info("creating a blank cache file: cache_id={:016x}", identity.cache_id);
  const auto memory = co_await await_callback<StatusOr<MutableBytes>>([&](auto on_created) {
    medium.create(CacheFile::get_file_bytes(identity.frame_count), CacheFile::make_prefix(identity),
                  on_created);
  });
  co_return co_await claim_file(medium, heartbeats, memory);
}

}  // namespace dyad
