# A released LUN went to another volume

## Symptom

Found by independent models that tested the network and the protocols. A host lost the volume at LUN 0, and was then given one with
an NSID above 256. That one got LUN 0, and a write through the host's old device overwrote it.

## Cause

`allocate_lun` remembered only where its last search had ended. It knew nothing of released default LUNs, and gave a volume its default
LUN even if another had just left it.

## Fix

The configuration keeps, for each IQN, the volume that each LUN last lost. An unmap, a deletion, the host's removal and a change of its
IQN all record it. Another volume gets such a LUN only if no other below 256 is free and 64 later releases have passed, oldest first.
Until then it gets a LUN above 255. The multipath settings add `recheck_wwid`.

Older firmware preserves the new field without reading it, so it needs no format level. It costs about 10 bytes for each released LUN.

## Test

`ReleasedLuns` and `NewVolumeAvoidsAReleasedLunThatIsItsDefault` in tests/unit/common/config/edits_test.cpp.

## Rejected options and limits

- A history in the host's entry would be lost by `host remove` and `host add`. One in the session misses a host that reconnects.
- `host map --lun` still does as it is told. Level 2 cannot store another LUN, so after a rollback a default LUN is used even if it is reserved.
- NSIDs were already reused oldest first. An array with 1,024 volumes has no other NSID than the one just released; more would need a format level.
- A new portal may take a removed one's port ID. Only registrations refer to that, and each also names its host and ISID, so none passes to another initiator.
