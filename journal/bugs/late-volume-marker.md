# A late marker passed the root of the next holder

## Symptom

Found by reading format level 4, and then reproduced in the simulator: an acknowledged write read as zeros.

## Cause

A checkpoint raises its volumes' markers once its root is written, and [does not wait for the partition's marker](../decisions/root-marker.md).
That relies on the next holder seeing every volume's marker. But a takeover leaves a volume's reservation as it is if the new holder is not eligible for it.

1. Controller a has the only copy of a record. It writes a root with that record, and sends both markers, which are delayed.
2. Controller b takes the partition without that volume. The first intact root that it reads is the previous one, which reaches all markers.
3. The partition's marker is fenced, but the volume's is accepted, since its epoch has not changed.
4. The volume now counts as complete on the drives. So b serves it, from a map that lacks the record.

Step 2 needs a drive whose newest root is the previous one: it lost a write, or the root has moved to other drives.

## Fix

The marker update of a volume names its partition. The enclosure refuses it at the commit unless one boot holds both.

| Other option | Why not |
|---|---|
| The checkpoint waits for the partition's marker | Another commit in series, in every checkpoint |
| The takeover raises the epoch of each volume that it leaves | The recovery record's epoch decides which cache is eligible |

## Test

`OfflineVolume.GetsNoLateMarkerAfterItsPartitionHasMoved` in `sim_test`. The random seeds had not found it.
