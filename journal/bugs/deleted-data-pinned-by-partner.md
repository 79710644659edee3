# The partner's busy volume kept deleted data in the pool

Found by an independent model that tested the log. With batteries, after a failback, a deleted volume's data stayed in the pool.

## Cause

Its segment also had records of a volume that had returned to the partner. Only the segment's holder knew that they were urgent, and a
lightly written volume is never idle long enough to be destaged.

## Fix

At a deletion, both controllers make the inherited records of the shard's other volumes urgent. That needs no message. A controller that was
down at the deletion does not, so a volume that returns to it before its holder has destaged those records can still delay the erasure.

## Test

`SoloPoolErasure.DoesNotWaitForABusyVolumeOfThePartner`.
