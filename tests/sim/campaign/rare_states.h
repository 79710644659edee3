// The states that a campaign must reach. Each is recognized by a text in the run's trace.
#pragma once

#include <array>
#include <string_view>

namespace dyad::sim {

struct RareState {
  // The seeds that must reach it: all, those of format levels 1 to 3, or those of level 4.
  enum Scope : uint8_t { any, home, store };

  std::string_view name;
  std::string_view trace_text;
  Scope scope = any;
};

constexpr auto rare_states = std::to_array<RareState>({
    {"takeover from a mirrored cache", "mirrored recovering checkpoint_lsn"},
    {"takeover from the journal", "solo recovering checkpoint_lsn"},
    {"interrupted takeover, mirrored", "mirrored recovering again"},
    {"interrupted takeover, solo", "solo recovering again"},
    // A partition opens only if drives take its root, so 1 seed in 1,000 reaches this at level 4.
    {"takeover with a failed journal", "leaves records uncommitted", RareState::home},
    {"full cache", "waits for cache space"},
    {"full journal", "waits for journal space"},
    {"suspected ghost write", "waits for a liveness proof"},
    {"eviction", "evicted="},
    {"cutover", "cut_over="},
    {"handover", "handed_over="},
    {"fence refused or unanswered", "transaction failed (fenced"},
    {"recovery record refused or unanswered", "transaction failed (recovered"},
    {"eviction refused or unanswered", "transaction failed (evicted"},
    {"cutover refused or unanswered", "transaction failed (cut_over"},
    {"handover refused or unanswered", "transaction failed (handed_over"},
    {"configuration change refused or unanswered", "transaction failed (configuration"},
    {"volume deleted", "deleted="},
    {"live controller fenced", "exits: fenced"},
    {"controller isolated", "isolation began"},
    {"isolation ended without a fence", "isolation ended"},
    {"partner's mailbox stalled", "mailbox has stalled"},
    {"slow mirror link", "the mirror link has been slow"},
    {"slow I/O thread", "thread of the partner has been slow"},
    {"partner drained", "the partner is drained"},
    {"watchdog kill", "exits: watchdog"},
    {"kill between two cache stores", "between two cache stores"},
    {"kill inside a send", "inside a send"},
    {"bytes delivered after their sender closed", "after their sender closed"},
    {"unsynced sectors lost", "unsynced sectors are lost"},
    {"torn journal record", "is torn", RareState::home},
    {"damaged journal record", "is damaged, and may hold", RareState::home},
    {"takeover from journaled", "journaled recovering checkpoint_lsn"},
    {"power loss of all machines without a battery", "all machines have lost power"},
    {"journaling begun by an activation", "journaling_began=", RareState::home},
    {"failed write to the journal pool", "cannot journal to a segment", RareState::home},
    {"failed drive sync", "storage fails a sync"},
    {"failed table commit", "storage fails a commit"},
    {"foreign drives refused", "its drives hold another array"},
    {"old drives refused", "refusing the enclosure: its reservations.mdb is an old copy"},
    {"failed destage", "a drive failed its destage", RareState::home},
    {"lost home write", "loses a home write", RareState::home},
    {"corrupt home write", "corrupts a home write", RareState::home},
    {"misdirected home write", "misdirects a home write", RareState::home},
    {"lost block", "lost block at", RareState::home},
    {"checksums built online", "has built its checksums", RareState::home},
    {"stale cache file", "it is stale"},
    {"cache file with lost pages", "rebooted before it was synced"},
    {"corrupt cache header", "its header is corrupt"},
    {"corrupt cache metadata", "the cache file has lost records"},
    {"corrupt record repaired", "repaired record"},
    {"upgrade complete", "phase=complete"},
    {"upgrade rolled back", "phase=rolled-back"},
    {"defective image", "defective image"},
    {"enclosure upgraded", "the enclosure exits: booting another image"},
    {"defective enclosure image", "defective enclosure"},
    {"image fetched from the partner", "fetched firmware"},
    {"spare converges", "phase=converging"},
    {"lost store write", "loses a write of the store", RareState::store},
    {"torn store write", "tears a write of the store", RareState::store},
    {"corrupt store write", "corrupts a write of the store", RareState::store},
    {"misdirected store write", "misdirects a write of the store", RareState::store},
    {"page reconstructed and repaired", "has written for repair", RareState::store},
    {"replay of the journal stream", "has read for replay", RareState::store},
    {"map page read for a host", "has read for map_read", RareState::store},
    {"partial page merged", "has read for destage_read", RareState::store},
    {"runs of the map merged", "has merged runs", RareState::store},
    {"journaled page adopted", "has adopted a page", RareState::store},
    {"segment collected", "has freed a segment", RareState::store},
    {"write waits for the collector", "waits for space in the pool", RareState::store},
    {"live pages collected", "has written for collection", RareState::store},
    {"unit rebuilt", "has written for rebuild", RareState::store},
    {"takeover, failed drive", "begins beside a failed drive", RareState::store},
    {"takeover, hung drive", "begins beside a hung drive", RareState::store},
    {"takeover, slow drive", "begins beside a slow drive", RareState::store},
    {"interrupted takeover, faulty drive", "is repeated beside a", RareState::store},
    {"power loss, failed drive", "power beside a failed drive", RareState::store},
    {"power loss, hung drive", "power beside a hung drive", RareState::store},
    {"power loss, slow drive", "power beside a slow drive", RareState::store},
    {"full pool", "the pool is full after", RareState::store},
    {"snapshot read", "a snapshot is read", RareState::store},
    {"snapshot read again", "a snapshot is read again", RareState::store},
    {"clone written", "a clone joins the workload", RareState::store},
    {"volume restored", "a volume has been restored", RareState::store},
    {"region granted", "region_granted=", RareState::store},
    {"region returned", "region_returned=", RareState::store},
    {"failed journal groups", "groups in a row", RareState::store},
});

}  // namespace dyad::sim
