# Damage to the newest journal record looked torn

The project's documents had this as a limit, and a model reproduced it.

**Symptom.** A solo owner was killed just after it acknowledged a write, and one byte of that record was flipped. Its partner served the older data.

**Cause.** The commit mark followed the acknowledgement by up to 10 ms. Without it, a replay cannot tell damage from an interrupted write.

**Fix.** A record commits only once its mark is durable, so a power loss still leaves only unacknowledged records unmarked.

- The pool writes its index at once. If that drive fails, the segment closes and the mark goes to the next one.
- A ring's mark now states the durable LSN, and lies up to 1,024 positions ahead, so that no descriptor erases it before a later mark exists.

| Rejected option | Reason |
|---|---|
| Delay only the acknowledgement | A read could return a record that is then lost |
| Locate a single wrong byte from the CRC | It covers one kind of damage, and would misjudge some torn records |

**Test.** `JournalTail`, for a ring and the pool.

**Cost.** Each journaled write waits for two FUA writes in sequence instead of one. The table has random 4 KiB writes per second to one volume with no battery, on
the disk of a shared 32-core VM: three alternating runs of 4 s. The later build had other fixes too.

| Queue depth | Before | After |
|---|---|---|
| 1 | 138, 215, 276 | 111, 132, 142 |
| 32 | 5,591, 5,174, 5,977 | 3,809, 4,142, 5,350 |

A lone record also takes a whole index block, so at low depths a segment closes when its index is full, and destage begins sooner.

**Changed tests.** `CacheWithAVoidCommittedRecordIsResynchronized` relied on the missing mark, and now destroys it.
In `KilledReplayOfDiscardsKeepsItsProgress`, that earlier destage left only 54 of 300 discards to replay. It now submits them together, and asserts that none is checkpointed.
