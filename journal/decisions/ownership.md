# Ownership: one compare-and-swap and one loop

2027-01-08

**Problem.** Takeover, eviction, cutover, handover and configuration changes can overlap, lose their
replies, and race with the partner's. As separate procedures, each pair needs its own argument.

**Decision.** Recovery records and the configuration are opaque values in the enclosure's
reservation table, and every change is a compare-and-swap on the table's generation. A pure function
plans the next transaction from the table, the shards' progress and the partner's health. After any
failure the loop reads the table and plans again.

This departs from the model-checked rules in seven places. The argument for each follows; the evidence
is the simulator (simulator-findings.md).

| Departure | Why it is safe | Gain |
|---|---|---|
| `checkpoint_lsn` is a separate marker that only rises | It commutes with every record update, and the fence returns its final value | Checkpoints every 10 ms cannot make a takeover's compare-and-swap fail |
| The old owner commits a handover | It is drained, so both caches hold the whole log; it moves the epoch and record atomically, and resumes only after reading the table | No offer that can time out while the receiver acts on it |
| Reads are confirmed per session, not per volume | A record names the session that made it `mirrored`; no fence happens while a link of it is open | One probe per loop iteration |
| The configuration has no owner | Each change is validated on the generation that it replaces | No forwarding of management calls, and no takeover of the system volume |
| A journal-only record frees its cached predecessors | It is committed, and stays in the journal until a checkpoint passes it; `complete_lsn` stands still until it is loaded | A replay needs no more frames than the old owner had |
| The partner of a `mirrored` volume journals nothing when it takes over | The record lists the owner's cache first, and the owner stored each record before it sent it. So both listed caches hold the whole log, and the journal starts above it | The usual takeover needs no drive write |
| Any other takeover whose journal write fails persists its epoch with the tail uncommitted | From `mirrored` that tail was never acknowledged, as in an eviction. From `solo` it is already in the journal, whose start does not move. Nothing is served until it commits | A rejoined partner can be the second copy |

**A fenced controller reboots.** The alternative was to demote each owned volume in place, with
requests and drive commands in flight. Rebooting uses the path that every crash already tests, and it
drops the host associations, as rule 12 requires anyway.

**Found on paper, before any test.**
- "After a reconnect, destage everything above the checkpoint again" is wrong if the checkpoint's
  reply was lost. The owner would rewrite an old record below the persisted checkpoint, and a crash
  before the newer one would lose it. Destage restarts from the last flushed LSN instead.
- A joiner cannot drop its unconfirmed tail when it sees `solo`: a cutover may be in flight.
- A mailbox that is older than the table can show a live holder as dead, so it counts only if it was
  read at the table's generation or later.
