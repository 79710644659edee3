#include "controller/cache_boot.h"

#include "common/base/log.h"

namespace dyad {
namespace {

// Sends `sequence` for the cache, and returns the highest one that the enclosure had seen before.
Task<uint64_t> exchange_sequence(const BootHeartbeats& heartbeats, CacheId cache_id,
                                 uint64_t sequence) {
  const Heartbeat heartbeat{
      .cache_id = cache_id, .cache_sequence = sequence, .payload = heartbeats.payload};
  for (;;) {
    const auto reply = co_await await_callback<StatusOr<HeartbeatReply>>(
        [&](auto on_reply) { heartbeats.client.exchange_heartbeat(heartbeat, on_reply); });
    if (reply.ok()) {
      co_return reply->max_cache_sequence;
    }
  }
}

// Fails with kNotFound or kDataLoss if a new file is needed.
Task<StatusOr<CacheFile>> open_existing_file(CacheMedium& medium, const BootHeartbeats& heartbeats,
                                             CacheIdentity expected) {
  const auto memory = medium.open();
  auto file = memory.ok() ? CacheFile::open(medium, *memory) : memory.status();
  if (!file.ok()) {
    co_return file;
  }
  const CacheIdentity& identity = file->get_identity();
  if (identity.array_uuid != expected.array_uuid) {
    co_return make_input_error("the cache file belongs to another array");
  }
  if (file->may_have_lost_pages()) {
    co_return make_error(StatusCode::kDataLoss, "its machine rebooted before it was synced");
  }
  const uint64_t max_sequence = co_await exchange_sequence(heartbeats, identity.cache_id, 0);
  if (file->get_sequence() < max_sequence) {
    co_return make_error(StatusCode::kDataLoss,
                         "it is stale: sequence={}, but the enclosure has seen {}",
                         file->get_sequence(), max_sequence);
  }
  co_return file;
}

}  // namespace

Task<StatusOr<CacheFile>> open_cache_file(CacheMedium& medium, const BootHeartbeats& heartbeats,
                                          CacheIdentity new_identity) {
  auto file = co_await open_existing_file(medium, heartbeats, new_identity);
  if (absl::IsDataLoss(file.status())) {
    log_warning("quarantining the cache file: {}", get_message(file.status()));
  }
  if (absl::IsDataLoss(file.status()) || absl::IsNotFound(file.status())) {
    log_info("creating a blank cache file: cache_id={:016x}", new_identity.cache_id);
    const auto memory = co_await await_callback<StatusOr<MutableBytes>>([&](auto on_created) {
      medium.create(CacheFile::get_file_bytes(new_identity.frame_count),
                    CacheFile::make_prefix(new_identity), on_created);
    });
    file = memory.ok() ? CacheFile::open(medium, *memory) : memory.status();
  }
  if (const Status status = file.ok() ? file->mark_unsynced() : file.status(); !status.ok()) {
    co_return status;
  }
  // Any copy of the file from before this boot becomes stale before the file changes.
  co_await exchange_sequence(heartbeats, file->get_identity().cache_id, file->advance_sequence());
  co_return file;
}

}  // namespace dyad
