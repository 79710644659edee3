# A rollback served lost blocks

Found by an independent model that tested upgrades. One read found eight lost blocks. After a change of owner and a rollback, some
were served as data.

## Cause

Only one suspect page at a time was queued for the map, and a page with a record was skipped. The other losses were only in the owner's memory.

## Fix

Every loss that a read finds is queued, precedes all other maintenance, and is retried until the map has it. A rollback waits for that
queue, and repeats its pass if the list of 1,024 lost pages was full.

Holding the read's error until the map is written was rejected at first: a slow deallocation or a failed drive would hold it beyond the pause limit. So an
owner that died within that write forgot the loss. The read is now repeated until the state `damaged` is durable, for at most 250 ms.

For a longer delay, the owner also lists the block's range in the markers on four other drives, until the map has the loss. A rollback verifies the
listed ranges. The window remains only if none of those drives takes a write either.

| Rejected by reasoning | Why |
|---|---|
| A rollback that verifies every block | At the scrub's fastest rate, 64 TiB take days, and each change of owner would begin again |
| Holding the error until some drive has the loss | One corrupt block would then hang its host's path for the length of an outage |

## Test

`RollbackWaitsForEveryLostBlockThatOneReadFound` and `RollbackWaitsForALostBlockWhoseOwnerDiedAfterTheRead`. Two versions of the latter, one with
a delayed link, passed without the fix. It fails without it now that the map's first write is rejected.
`RollbackWaitsForALostBlockThatTheMapNeverHad` covers the markers. It was not run without them.
