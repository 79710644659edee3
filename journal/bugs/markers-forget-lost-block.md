# The markers forgot a lost block

Found by an independent model that reviewed the [markers](rollback-serves-lost-blocks.md), before any release. Only they recorded a loss when its owner died.
After a resize, or with more than 62 such ranges, a rollback to level 2 served the block as data.

**Cause.** The markers move when the metadata grows, [as the write lists do](resize-moves-write-lists.md), and only the new addresses were read.
A marker also dropped the ranges that did not fit.

**Fix.** If the last metadata extent has no marker, those of the earlier extents count, the latest first. A marker lists 60 ranges, and one more that
covers the others. A rollback verifies every block with a checksum in that one. A resize by 3f144f6 can still hide the markers, if it lengthens the last extent.

**Tests.** `RollbackFindsAMarkedLossAfterTheMetadataHasGrown` failed before the fix. The first version of `RollbackFindsMoreLossesThanAMarkerCanList` expected all
losses at once, and failed with the fix too, since a rollback pauses at the first known loss. Its present version was not run without the fix.
That model's script, which showed both faults, passes.

**Cost.** After such an overflow, the next rollback reads the covering range, which can be most of the volume.
