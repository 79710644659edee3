# A rollback served lost blocks

Found by an independent model that tested upgrades. One read found eight lost blocks. After a change of owner and a rollback, some
were served as data.

## Cause

Only one suspect page at a time was queued for the map, and a page with a record was skipped. The other losses were only in the owner's memory.

## Fix

Every loss that a read finds is queued, precedes all other maintenance, and is retried until the map has it. A rollback waits for that
queue, and repeats its pass if the list of 1,024 lost pages was full.

Holding the read's error until the map is written was rejected: a slow deallocation or a failed drive would hold it beyond the pause limit. So an
owner that dies within that write still forgets the loss.

## Test

`RollbackWaitsForEveryLostBlockThatOneReadFound`.
