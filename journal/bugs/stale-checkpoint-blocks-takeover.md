# A takeover and a shutdown waited for a checkpoint that was never read

Found by two independent models, which tested the log and the operator's tools.

**Symptom.** A blank replacement stayed offline after the survivor died, although the drives held everything. A shutdown that began
while a survivor destaged never ended.

**Cause.** A checkpoint advances without a new generation. The coordinator read the table again only for incomplete volumes in
`journaled`, not in `solo`.

**Fix.** It reads the table every 400 ms while any volume with a journal is incomplete on the drives.

The coordinator's other waits were checked by reading:

| Wait | Ends by |
|---|---|
| A full pool, for the checkpoints of an owner outside the session | Nothing: the table was read, but the shards got no new assignment. They do now. No test covers this |
| Every step after a failing pool change | Nothing: see [pool-creation-blocks-takeover.md](pool-creation-blocks-takeover.md) |
| A deferred recovery, a rejoin's backoff, a path deficit | The wake-up with each report, every 90 ms |
| A stored change, for the partner | Its report, its mailbox, or its fence |
| Isolation | A heartbeat reply, and then a table read |

**Tests.** `BlankReplacementTakesOverAfterACheckpointThatFollowedItsBoot`, `ShutdownEndsIfItBeganBeforeTheSurvivorHadDestaged`.

**Cost.** About two table reads a second while single-copy data exists.
