# A resize hid the write lists from a recovery

An independent model that tested the array suspected it, and the simulator confirmed it. The metadata grew while a batch had written its data but not its entries,
and both caches were then lost. After `dyad volume recover`, the batch's intact blocks gave media errors.

**Cause.** The [write lists](recover-returns-media-errors.md) are in the last stripe of the metadata, and the recovery read only the new last stripe.

**Fix.** Growth of the metadata always appends an extent, and the recovery reads the lists at the end of each. A resize by 3f144f6 can still lengthen the last extent instead.
Writing the lists again after the resize was rejected: it leaves the time in between uncovered. So was a search of every stripe, which takes over 500,000 reads for 64 TiB.

**Test.** `RecoveryFindsTheListsAfterTheMetadataHasGrown` failed before the fix. It was not reproduced on real processes.

**Cost.** A recovery takes 24 more reads for each metadata extent.
