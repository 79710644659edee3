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

## Open: pauses over 2 s

Under 1% of seeds exceed the pause limit. These seeds refer to the commit "Add directed simulator tests, fixed seeds and
the simulator's manual": 53, 193, 289, 328, 425, 464, 519, 744, 776, 779, 911 and 943. Traces from just before that
commit showed four patterns, none yet confirmed by a fix:

- A slow owner keeps its volumes, because its mailbox still advances. Its sessions may flap meanwhile.
- An owner with one hung shard keeps its volumes when its partner has just rebooted and has no session with it.
- After a dial times out on one side only, no further session opens and a volume stays unserved.
- A silent cut of a single enclosure or host connection stalls a request.
