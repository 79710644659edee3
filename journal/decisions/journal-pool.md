# The mode `journaled` and the journal pool

2027-01-08. Without batteries, a power loss of both controllers lost acknowledged writes. And a ring is sparse, so each
journal write allocated pages in a drive's file. The pool's speed has not been measured yet.

| Decision | Rejected | Reason |
|---|---|---|
| Each shard has fixed segments | One free list for all shards | No state is shared between cores, and a replay reads only its shard. A busy shard gets only its share of the half |
| A group has one header sector, and lies in one stripe unit | Larger groups | A scan parses each read by itself |
| Segments are written in the background | Writing the pool before its use | That would delay a first boot by 16 s at 1 GB/s |
| A repair scans the pool again | Keeping each record's location | The write path stays free of it |
| A released half keeps its reservation | Deleting it | Its epoch would fall at the next activation |
| Segments are zeroed after a deletion | Zeroing each freed segment | That would double the pool's writes after every takeover. The header's list of 119 volumes limits a boot's erasure to the segments that were in use |

## Wrong guesses

- The report of power loss protection never changed after an activation, because a checkpoint raises no generation. The
  coordinator now reads the table again while it waits for one.
- The first ready segments were opened before any had been written, so a takeover would have used exactly the sparse ones.
- The simulator's segments have 32 KiB, so seeds cannot reach the scan's 2 MiB gap. Unit tests use segments of 2 MiB.

## Mutations

Each ran against the journal's directed and unit tests, and against the seeds shown.

| Mutation | Tests | Failed seeds |
|---|---|---|
| A gap ends the log | Fail | 4 of 100 |
| A ring has no commit mark | Fail | 5 of 100 |
| A later record is evidence | Fail | 7 of 400 |
| A void committed record stays in the cache | Fail | 0 of 100 |
| A lost record returns after a recovery | Fail | 0 of 100 |
| The partner does not journal in a takeover | Fail | 9 of 100 |
| An eviction resets `journal_start_lsn` | Pass | 2 of 100 |
| A blank cache is eligible only in `solo` | Fail | 5 of 100 |
| The index is not evidence | Fail | 0 of 100 |
| No scan past the index | Fail | 8 of 100 |
| The scan ends after one window | Fail | 0 of 100 |
| A boot reads only indexes | Fail | 0 of 100 |
| Only the other half is replayed | Fail | 7 of 100 |
| Checksums omit the nonce | Fail | 4 of 100 |
| Groups count out of order | Pass | 2 of 400 |
| A fence does not revoke the half | Fail | 0 of 100 |
| Reuse ignores volumes that have moved | Fail | 0 of 100 |
| A void record is replayed | Pass | 0 of 100 |
| A void index entry is evidence | Pass | 0 of 400 |
| No commit mark after a takeover | Pass | 0 of 100 |
| A cutover resets `journal_start_lsn` | Pass | 0 of 400 |

The last four survived. Each rule now has a unit test, but those mutations were not run again.
