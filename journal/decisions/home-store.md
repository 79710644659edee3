# Checksums and the allocation map

## Problem

Release 1.2.0 served a block with a flipped byte in a drive file, with a good status. One large discard stopped the destage of a whole
shard: later writes of its range waited inside the enclosure, and kept the shard's window of 128 records.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Level 2's destage | It keeps its steps of 16 records and a checkpoint per tick. Level 3 collects the same steps in a batch | Fixed batches at both levels: on slow drives a small cache would free all its frames at once, and late |
| A slow deallocation | It takes no part of the window, and an overlapping write waits in its own volume | A barrier for each discard: one flush and checkpoint per small discard |
| States per slot | Three bits. `discarded` lets a new owner resume deallocation, `damaged` lets a rollback find lost blocks without reading the table, and `unknown` replaces a destroyed node | Two bits: a destroyed node could only become `mixed` or `checksummed`, and stale children or entries would then serve discarded data |
| A new map | A root with no valid copy and a blank one is `zero` for a volume that has never had a checkpoint, and otherwise `unverified`. Granted extents read as zeros | Writing it before the volume serves: one more transaction for each creation |
| A read that races a write | Each reader's requests in flight are marked by range. A marked read restarts only on a mismatch or an unverified sector | A change counter per volume: a read of a corrupt block on a busy volume would restart forever |
| A sector write into an unreadable block | Retry for 2 s, and lose the other sectors only once their drive accepts a write | Losing them at once: an absent drive would destroy good data |
| The end of a rollback | The owner marks the whole map `unverified`, stops using it, and only then asks for the transaction | Using it until the extents are released: a delayed metadata write could land in extents that a resize has granted again |
| A batch's length | 4,096 blocks, or 100 ms, or 20 ms in a nearly full cache | Only a size: frames would return too rarely for small writes |

These alternatives were rejected by reasoning, and not built. The batch limits are not tuned.

The next batch fills while one commits. That needs two more rules. Records of an earlier batch do not count as covering a block,
since a checkpoint can release them at any time. And nothing is written while a batch with partly covered blocks commits.

## Mutations

Each was compiled in by itself, and run against `tests/sim/scenarios/home_store_test.cpp`.

| Mutation | First failing test |
|---|---|
| No intent entry in destage; none in a write-through | `InterruptionAtAnyStep...`, seeds 0; 4 |
| No flush before the entries; the map before the entries | The same, seeds 0; 2 |
| The scrub ignores records | The same, seed 2 |
| A raced read is not restarted | The same, seed 9 |
| Deallocation takes no lock | The same, seed 0 |
| Records of the previous batch count as coverage | The same, seed 1 |
| A node is used without repairing its other copy | `EitherCopyOfAMapNodeIsRepairedFromTheOther` |
| No verification | `CorruptBlockFailsOnlyItsOwnReadsUntilItIsWritten` |
| No deallocation | `CheckpointOfADiscardDoesNotWaitForItsDeallocation` |
| A batch merges only its own records | None, nor 300 random seeds. It ignored records above the batch's limit, which is `commit_lsn` at its start, so after a crash that limit normally covers all the records of a torn block |

## Cost

CPU time of the three nodes for 7,500 uniform 4 KiB requests in 3 s, 60% writes, in memory, on two cores that were shared with a
compiler: 1.00 and 1.08 s at level 2, and 1.17 and 1.42 s at level 3. At that rate batches are small, so almost every destaged block has its own table
write. The cost under the reference load is not measured.

## Other defects that the level 3 seeds found

- The sweep that frees discarded records kept a pointer to a record that a commit could free.
- A large write waited for free frames below the destage threshold, so for the idle delay of 1 s.
- A partner whose role began after a release in slices never started its scrub, and never attached.
- A spare with level 2 firmware booted an image on trial, and had no fallback when it crashed.
