# Lost data read as zeros after four drives were replaced

**Found by** an independent model that tested the remedy for a dead drive. After drives 0 to 3 were lost and `--accept-data-loss` replaced them,
2 MiB of 12 read as zeros, with no error or warning. Twelve losses of one or two drives gave media errors.

**Cause.** Drives 0 and 1 have the copies of the map's root, and drives 2 and 3 those of its first child. Four blank copies passed for a map that
was never written, whose blocks are unverified. Losing 0 and 1, and later 2 and 3, did the same.

**Fix.** A replacement drive gets ones, not zeros, in its copies of the root's children, before it gets its name or final signature. An owner then
finds the child destroyed, unless the other copy is valid or blank. This also holds for the owners and maps of earlier releases.

**Tests.** `test_blocks_are_lost_with_the_drives_of_the_upper_map_nodes`.

**Cost.** After the loss of drives 2 and 3, a volume whose map was never written also gives media errors until it is written.

## Blocks without a checksum

An `unverified` block on a lost drive still read as zeros, as after an activation until the scrub.

**Fix.** `--accept-data-loss` edits the map: the replaced drive's `unverified` blocks become `unknown`, and its `checksummed` ones `damaged`. The replacement
is formatted with ones in a write list of each volume, and they are cleared last, so a rerun after an interruption still knows the drive.

**Test.** `test_blocks_without_a_checksum_are_lost_with_their_drive` found 64 lost writes without the fix, and finds 64 media errors with it.

**Cost.** An unverified block that was never written gives a media error too, until it is written or discarded.

**Open.** A volume without a stored map still reads zeros: `KnownIssue.BlockWithout*`. That is every volume below level 3, and one in the seconds after an activation.
Below level 3 no fix is possible within the stored formats. A controller serves any sector that the enclosure returns, a blank sector is also a valid one,
and neither the store nor a label of version 1 has a list of lost ranges. Refusing the replacement would lose the other 23 drives too.

## Interrupted replacements

Suspected by a model that read the code. A device got its signature first, so a rerun took it for a used one, and failed on its missing labels. A
half-created file did the same. The signature now says whether the formatting has ended, and a file is renamed last.
Formatting any device that lacks a label was rejected: one damaged label would erase up to 24 drives. The test is
`AreFormattedAgainAfterAnInterruptedReplacement`.
