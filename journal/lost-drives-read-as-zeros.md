# Lost data read as zeros after four drives were replaced

**Found by** an independent model that tested the remedy for a dead drive. After drives 0 to 3 were lost and `--accept-data-loss` replaced them,
2 MiB of 12 read as zeros, with no error or warning. Twelve losses of one or two drives gave media errors.

**Cause.** Drives 0 and 1 have the copies of the map's root, and drives 2 and 3 those of its first child. Four blank copies passed for a map that
was never written, whose blocks are unverified. Losing 0 and 1, and later 2 and 3, did the same.

**Fix.** A replacement drive gets ones, not zeros, in its copies of the root's children, before it gets its name or final signature. An owner then
finds the child destroyed, unless the other copy is valid or blank. This also holds for the owners and maps of earlier releases.

**Tests.** `test_blocks_are_lost_with_the_drives_of_the_upper_map_nodes`.

**Cost.** After the loss of drives 2 and 3, a volume whose map was never written also gives media errors until it is written.

**Limit.** An unverified block on a lost drive still reads as zeros.

## Interrupted replacements

Suspected by a model that read the code. A device got its signature first, so a rerun took it for a used one, and failed on its missing labels. A
half-created file did the same. The signature now says whether the formatting has ended, and a file is renamed last.
Formatting any device that lacks a label was rejected: one damaged label would erase up to 24 drives. The test is
`AreFormattedAgainAfterAnInterruptedReplacement`.
