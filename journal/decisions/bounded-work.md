# Bounded work on a shard

**Problem.** With 950 MiB dirty on one volume, 256 discards of 896 MiB made the watchdog kill the owner, and then its partner.
The commit of each discard visited its pages or the whole log, whichever was less: 229,376 steps, 256 times, in one callback.

**Options for discarded records.** These were reasoned, and only the last was built.

| Option | Result |
|---|---|
| Never free them, and let destage write them before the deallocation | A discard could then not relieve full drives, or remove an unreadable record |
| An index of each volume's records in page order | It would cost every 4 KiB write a tree insertion |
| Hide them at once, and free them in slices | Reads already compare each record with the zero ranges, so freeing is only a matter of space. Small discards visit their pages, and all large ones share one sweep |

Releases and deletions use the same budget of 1,024 steps. In that case a reader of another volume now waits 56 ms at most, on two
cores that were shared with compilers, and no controller is killed.

**Consequences.**

- A rejoining cache can hold a record below the checkpoint that is older than its home extent. So a volume takes no role until
  its release has ended. The first version created the mirror receiver then without starting its scrub, and a resync hung.
- A replay must fit the states that the old owner's cache passed through. It pauses while it lacks a frame and a sweep is pending.
- A deleted volume's entry in the cache file can have a new user before its last record is freed, so the log stops storing it.
- `ZeroRangeMap` was a map of boundaries. Removing a large range visited every later range inside it, which is quadratic. It now
  stores aligned blocks: at most 64 for a range, and 32 lookups for a page.

**The check.** Loops over records add an estimated cost to a thread-local meter. The simulator delays the reactor by it, and
fails at 1 ms in one callback. It found a case that reading the code had missed: one read of the mirror link can hold thousands
of repair requests, each answered with a verified page. It sees only metered loops.

**Wrong.** The first sweep kept a pointer to its next record, and `free_record` did not advance it. The unit tests and 400 seeds
passed. `SweepContinuesAfterItsNextRecordIsReleased` covers it now.

**Still one pass.** Indexing the cache at boot, `discard_above` and `discard_uncommitted` are linear in a volume's records, and
`apply_assignments` and the tick in a shard's volumes. No host command can repeat them.
