#include "enclosure/server/change_log.h"

#include "common/base/check.h"

namespace dyad::enclosure {

void ChangeLog::add_transaction(const StateUpdate& update) {
  CHECK(update.generation == ++generation_);
  Changes& entry = entries_.emplace_back();
  for (const auto& [volume_id, reservation] : update.reservations) {
    entry.volume_ids.insert(entry.volume_ids.end(), volume_id);
  }
  for (const auto& [key, value] : update.record_changes) {
    if (is_mirrored_key(key)) {
      entry.mirrored_keys.insert(entry.mirrored_keys.end(), key);
    }
  }
  for (item_count_ += count_items(entry); item_count_ > max_item_count; entries_.pop_front()) {
    item_count_ -= count_items(entries_.front());
  }
}

std::optional<ChangeLog::Changes> ChangeLog::find_changes_after(uint64_t generation) const {
  if (generation > generation_ || generation_ - generation > entries_.size()) {
    return std::nullopt;
  }
  Changes changes;
  for (auto entry = entries_.end() - static_cast<ptrdiff_t>(generation_ - generation);
       entry != entries_.end(); ++entry) {
    changes.volume_ids.insert(entry->volume_ids.begin(), entry->volume_ids.end());
    changes.mirrored_keys.insert(entry->mirrored_keys.begin(), entry->mirrored_keys.end());
  }
  return changes;
}

}  // namespace dyad::enclosure
