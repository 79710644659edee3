# One failed drive failed reads of discarded blocks on healthy drives

Found by an independent model that reviewed the fixes.

**Symptom.** After a drive with a copy of the map's root had failed, a new owner gave media errors for discarded blocks (2 of 2 runs).

**Cause.** The first fix for stale map copies required zeros on the drive below any node with an unreadable copy. A discarded block that is still
allocated has other data.

**Fix.** Only the node that gives the block's state counts. Its own discarded blocks need a confirmation. See [stale-map-copy-reads-zeros.md](stale-map-copy-reads-zeros.md).

**Test.** `FailedMapRootDrive.LeavesDiscardedBlocksReadable`.
