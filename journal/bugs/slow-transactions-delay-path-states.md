# Slow transactions after a handover leave two optimized controllers

No data was at risk: the old owner forwards.

**Found by** the audit's `roll_back_at_each_step` on an overloaded 32-core VM, as a `two-owners` violation of 64 ms. It passed in 33
other runs on that machine.

## Log

| Time, ms | Controller b, the old owner |
|---|---|
| 0 | Stores the handover of volumes 1 and 3 |
| 18 | Controller a reports them as optimized, and so does b |
| 51 | Stores the upgrade's next step. That transaction took 49 ms |
| 83 | The last pair of ANA logs in which both are optimized |
| 98 | Stores the handover of its other volumes, which took 39 ms |

## Cause

Only `Coordinator::announce_state` published path
states, and the coordinator's loop reaches it when no transaction is open or due. `NotificationDelay` expires after 20 ms, but
that only wakes the loop. The new owner has no transaction to commit, and publishes on time. So the overlap lasts as long as the
transactions that follow the handover. With the drives in memory and idle CPUs they take under 1 ms.

## Fix

When the new owner's report shows that it has notified its hosts, an old owner whose loop is busy publishes its path states from that
callback. Publishing before each further transaction was rejected: a drain takes several, so hosts would read their path states at
once, which the delay exists to prevent.

`Failover.OldOwnerEndsOptimizedStateDuringItsNextTransaction` pauses the enclosure during the next transaction, and fails without the fix.
A first version slowed the drives' syncs instead, and passed without it: the simulated store's commits do not use them.
