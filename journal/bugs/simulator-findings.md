# What the simulator found

A seed reproduces a failure only on the source at which it was found. These seeds refer to the commit "Add dyad-sim: a
simulated array under random faults". All three came from its first 200 seeds.

## The survivor aborts when its partner dies during a cutover (seeds 1 and 56)

During a cutover, commit waits for both the journal and the partner. The partner acknowledged records that the journal
did not hold yet, and died. When `mirrored` was stored, the owner dropped the journal, so those records became
committable, but only at its next poll. The eviction read `commit_lsn` before that poll and stored a
`journal_start_lsn` below records that were then committed. A `CHECK` stopped the only live controller.

Fix: the owner commits as part of the mode change. `commit_lsn` now moves at once for both events that change its
inputs without a message: the link's end and the journal's end.

## A shard of a small cache never admits the largest write (seed 113)

At boot each shard takes its floor of frames and a share of the rest. The share was rounded up, so with one spare frame
and three shards the last shard got one frame less than its floor, and an unaligned write of the transfer limit waited
forever. Fix: the shares sum to exactly the surplus.

## A host error after a resize (seed 77)

A controller was cut off, its partner resized a volume, and a host wrote to the new range through the isolated
controller, which answered "LBA out of range". Linux disables a path whose namespace size differs. The initiator did
not. Fix: it sends no request beyond the size that a path reported.

## Pauses and stalls

No run on a 32-core VM showed a lost write, a stale read, a host error or a second writer. Every failure was a pause
over its limit or an array that did not settle.

| Failed seeds | Causes found in them, and the fixes |
|---|---|
| 199 of 30,000 | A slow controller kept its volumes: late heartbeats now add up. An owner yielded only if it had no host at all: now if it has fewer paths. The watchdog missed a hung reactor without a shard. A dial that spanned the partner's reboot never ended. A controller that hung while booting was left for 120 s. The pause check was also corrected (test-changes.md) |
| 25 of 30,000 | A write answered `busy` rejoined the queue at its end, 8 times in a row: retries now keep their turn. A journal replay could not use frames stranded in other shards |
| 8 of 30,000 | Writes waited a second for credits while the partner saw no reason to destage: the link now says that space is needed. Abandoned reads filled the drive connection: it is bounded in bytes |
| 11 of 100,000 | A replay asked for a frame for a record that it had. Idle drive connections each cost a timeout after the enclosure's power loss. A challenged write was overtaken without limit |
| 6 of 100,000 | Two replays overflowed a cache that a resync had partly filled: they now restart without the journaled records |
| 22 of 3,000 | A regression in the initiator: a limit of 4 MiB outstanding per connection, meant to keep large commands from timing each other out, held requests back from a slow controller. It was removed |

## Backlogs

Seeds 7239, 30856, 41797 and 46563 exceeded 2 s at 4da577b, with 28 to 156 requests outstanding and 50 to 120 writes
completing a second. The guess was that a checkpoint's flush and marker update, which do not overlap with the next one's,
limit a tiny cache. It was wrong. With the limit lowered to 1.4 s, 9 of 25,000 seeds failed, and 11 with the two overlapped and
started without waiting for a tick. A shard with room for one write has nothing to overlap, so the change was dropped.

Seed 41237 was a fault of the test (test-changes.md). The next run found two crashes in the initiator, both after a path
failed with requests queued.

## Version 1.0.0

At e9400e2, 4 of 100,000 seeds exceeded a pause limit. None had a data violation.

| Seed | Bottleneck | Before the queue formed |
|---|---|---|
| 5690 | Drives at 2 MiB/s | A drain. Forwarded commands then keep timing out, perhaps because each controller can hold one for 150 ms |
| 9852 | Drives at 2 MiB/s, a 64 KiB cache | The hosts' first write arrived 0.7 s after the array served |
| 23093 | A 64 KiB cache in 3 shards, syncs of up to 7 ms | Two handovers and their bursts of load |
| 30650 | Drives at 2 MiB/s, a 64 KiB cache | A silent cut of one drive connection stopped destage for 1 s |

## Version 1.1.0

At cc48dbc, 2 of 100,000 seeds exceeded a pause limit. Each showed a real delay:

- Seed 45153: after the enclosure's power loss, a reservation call waited out its 1 s timeout, although the heartbeats had
  already reconnected. c368075 replaced that connection together with the drive connections.
- Seed 48615: a retry lost its seniority, probably to a hash collision. 03bacad made the table 8-way associative, and kept an
  entry for 2 s.

With both changes, 5 seeds failed: 1985, 48615, 54657, 68447 and 84919. Any change reshuffles the seeds, and these counts are
too small to show a gain or a loss. In each, 1 to 2 MB of writes are outstanding while the array, with drives capped at
2 MiB/s or a 64 KiB cache, completes about 1 MB/s or less. None has a data violation. Both changes were reverted at first, which only
hid those seeds. They are now restored.

The five seeds showed one more defect: hosts reset their paths to a healthy array. The hold limit of 150 ms exists to answer
before a host's timeout of 250 ms, but it started again at the owner of a forwarded command, and again after a liveness proof.
A forwarded write also lost its turn at the forwarding controller. Fixing only the forwarding left
`Backlog.OfForwardedWritesCausesNoHostTimeout` failing; with one limit for all three waits (fe79f65), it passes.

The pause check was also wrong for such a backlog, and was replaced (test-changes.md). On the code of c368075, it reports the five
seeds as overloaded, by 10 to 510 ms.

| Source | Seeds | Failed | Overloaded |
|---|---|---|---|
| 8aea4cd with these fixes | 1 to 100,000 | 0 | 0 |
| 1b0f9ad | 100,001 to 200,000 | 1 | 0 |
| bce0913 | 200,001 to about 223,000 | 1 | 0 |
| 87242a3 | 1 to 60,000 | 1 | 0 |
| 441da45 | 1 to 100,000 | 0 | 2 |
| 5fe805b | 1 to 200,000, with 3.0 million faults | 0 | The same 2 |

- **Seed 184084.** The initiator put each retry at the front of its backlog, so the oldest write waited 2.6 s while later ones
  completed. The backlog now keeps submission order (87242a3). That changes the run, so the seed's passing proves nothing, and a
  second cause remains. The owner was slowed by up to 10 ms an iteration, behind a 6 KiB window, and completed 0.5 to 1 MB/s
  of a 1.9 MB backlog. Its partner judged it too slow once, but did not take over: the verdict ended between closing the session
  and fencing. 9858ce2 adds hysteresis. With only that applied to 1b0f9ad, the seed runs identically until the session closes at
  6,634 ms. The partner then fences 1 ms later, and the seed passes. That replay is the evidence for the fix, since
  `BarelySlowOwnerLosesItsVolumeOnceItsSessionIsClosed` also passes without it.
- **Seed 223040** waited for a host with a 5 s keep-alive timeout (test-changes.md).
- **Seed 30782: a host error.** Workers apply a new catalog independently. After a resize, an admin queue announced the new size
  while an I/O queue on a preempted core still answered "LBA out of range". A new namespace or opcode had the same race. An
  I/O queue whose catalog is not the latest now asks the host to retry instead of rejecting a command. Announcing only after
  every worker has the catalog was not chosen, since it would delay each takeover's notification.
- **Seeds 65743 and 95802** are overloaded by 90 and 51 ms. An enclosure power loss queued 2.0 and 1.5 MB, which one controller
  then wrote at about 1 MB/s, the limit of 2 MiB/s drives with the journal.
  In 95802, the controller also stayed isolated for 520 ms after its takeover, probably until its heartbeat connection's
  1 s timeout. Seed 65743 has such a delay of 237 ms. Both are within the limit, and are not fixed.

At 735e4d4, seeds 1 to 100,000 had no failure, and the same two were overloaded.

## Release 1.3.0

| Symptom | Cause | Fix |
|---|---|---|
| A write took effect twice in one NVMe command | Holding commands for stock hosts also repeated a forwarded write whose reply was lost | Only a write that has not started is repeated. A request that expires in a queue is now `aborted`, not `busy` |
| A zeroed descriptor sector at a ring's end dropped seven acknowledged writes, in 1 of 40,000 seeds | A failed batch cancelled the completion of a commit mark, so no later mark was written | `CommitMarksContinueAfterLostConnections`, which fails without the fix |
| A deleted volume's data stayed in the pool's active segment | An erased segment kept its flag `needs_erasure` | `PoolErasure` |

A review by another model found two more ways to repeat a write that had partly taken effect: a large iSCSI write that failed between
slices, and a write-through with one failed drive. The host now gets a retryable status for both. Neither has a directed test.
