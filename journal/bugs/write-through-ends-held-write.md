# A write at the start of an enclosure outage got BUSY

Found by a model that ran `LastController.HoldsTheIoOfAHostWithoutAluaThroughAnEnclosureOutage`, which had passed on an earlier build.

## Cause

Below level 3, a solo volume preferred a write-through for every write. One that starts before the controller notices the lost drive
connection may have taken effect, so only the host may repeat it. A record waits for the enclosure instead.

## Fix

For a host with no other path, a write-through is preferred only as at level 3: from 64 KiB, while destage is urgent. The same test shows it.

## Cost

Below level 3, such a host's solo writes go to the drives twice. That is not measured.

## A write-through that is still used

A large write, or one that finds the cache full, still got BUSY if an outage interrupted it. For a host with no other path, it now goes back to the
volume's queue and becomes a record, as one that a drive fails does. It stays there through an isolation, for up to 20 s. `InterruptedWriteThrough` tests it.
A write that an isolation interrupts between its slices got BUSY too, and now waits in the same way (`InterruptedSlices`). A handover waits with it.

It still gets BUSY if an overlapping write starts first or the volume changes its owner, since repeating it could undo another write.
Never writing through for such hosts would be simpler, but includes every iSCSI host while the partner is down, and doubles their drive writes.
