# A recent copy of a cache file was accepted

The project's documents had this as an assumption, and a model reproduced it.

**Symptom.** All nodes were killed, and one cache was replaced by a copy from just before the last write. The write was lost, although the
partner booted with its intact cache.

**Cause.** A boot compared the file only with the sequence that the enclosure had stored, which is up to 2.5 s old.

**Fix.**

- In `journaled`, a takeover by a cache that a boot has loaded replays the journal above the cache's end, as in `solo`. It needs no partner.
- In `mirrored`, each controller posts how far the other's log must reach, and waits for the other's list before it takes over: 0.5 s for an
  absent partner, and 1 s for one that is booting. A cache that falls short is quarantined.

Storing the partner's sequence in each cache was rejected: the sequence advances every 25 ms, and the copy, the write and the kill fit into that.

**What cannot be fixed.** In `mirrored`, an acknowledged write is only in the two caches. A controller that boots alone with the copy
sees the same files as if it had been killed at the instant of the copy, in which case it must serve. Only a write to the drives before each
acknowledgement tells the two apart, and that is `journaled`.

**Later fixes.** The mailbox has 4 KiB, which some hundred volumes with dirty data exceed. It now marks truncated evidence, and the wait continues
until the mirror session carries all of it. A copy from just before an eviction can have the stored sequence too. Its log ends before
`journal_start_lsn`, so it is no longer eligible. That test applies only until the next takeover: 1 of 3,000 seeds showed that a replay can free
the last records of an intact cache.

**Limit.** With the mirror link down, only the volumes in the mailbox are compared.

**Tests.** `RecentCacheCopy`, `RecentCacheCopyOfManyVolumes` and `AListedCacheIsNotEligibleIfItsLogEndsBeforeTheJournal`.

**Cost.** After both controllers have failed, the first to boot waits up to 1 s with batteries, and scans the pool without them.
