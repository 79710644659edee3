# A write at the start of an enclosure outage got BUSY

Found by a model that ran `LastController.HoldsTheIoOfAHostWithoutAluaThroughAnEnclosureOutage`, which had passed on an earlier build.

## Cause

Below level 3, a solo volume preferred a write-through for every write. One that starts before the controller notices the lost drive
connection may have taken effect, so only the host may repeat it. A record waits for the enclosure instead.

## Fix

For a host with no other path, a write-through is preferred only as at level 3: from 64 KiB, while destage is urgent. The same test shows it.

## Cost

Below level 3, such a host's solo writes go to the drives twice. That is not measured. A write-through that is still used, for a
large write or a full cache, still gets BUSY if an outage interrupts it.
