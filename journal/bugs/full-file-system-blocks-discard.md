# A full file system blocked the discard that frees it

Found by an independent model that tested the drives. With no battery, destage stalled on a full file system, and a discard hung.

## Cause

A stalled volume got no more journal space, even for a discard.

## Fix

Discards are exempt from that limit, [up to a higher one](stalled-volume-discards-fill-pool.md). The [larger reserve](reserve-omits-metadata.md) also avoids the stall.

## Test

`BadBlockStallTest.DiscardAndOverwritePassTheWritesThatWait`.
