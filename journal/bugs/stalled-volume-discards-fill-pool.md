# A stalled volume's discards filled the journal pool

Found by an independent model that reviewed the code. Discards of a volume that cannot destage could stop every volume of its shard.

## Cause

They were [exempt from its limit](full-file-system-blocks-discard.md), and each keeps its segment.

## Fix

They are exempt only until the pool is three quarters full, unless they cover the cause of the stall.

## Test

`BadBlockStallTest.DiscardsLeaveJournalSpaceForOtherVolumes`.
