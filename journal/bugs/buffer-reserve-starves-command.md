# Limited volumes held the buffers that another volume's read needed

Found by an independent model that tested the protocols.

**Symptom.** On an iSCSI session with one 4 MiB read outstanding on each of five limited volumes, a read of a sixth waited
over 15 s.

**Cause.** A command keeps its buffer while a limit delays it. Each volume's first command took the reserve, and counted
against the ordinary limit, so the use never fell far enough for a waiting command.

**Fix.** On both protocols, the commands that a limit can delay have budgets and waiting lists of their own. Within each
budget, a charge that takes the reserve no longer counts against the limit.

**Test.** `HoldsNoBufferThatAnotherVolumeOfItsSessionNeeds`, `LimitedVolumeHoldsNoMemoryThatAnotherVolumeNeeds` and
`ChargesThatPassAWaiterDoNotDelayIt`.

**Cost and limits.** With limited volumes, each protocol's buffers can take 128 MiB more, and those budgets' reserves.
Limited volumes still wait for each other's buffers, in order: with a limit of 1 GB/s on the sixth volume, the case's last
reads took 0.8 s, and over 15 s before. A stalled volume still shares the ordinary budget.
