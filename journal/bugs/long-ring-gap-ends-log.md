# A very long gap in a ring ended the log

This was left by the [previous fix](ring-gap-ends-log.md). With a ring's first 416 KiB of descriptors zeroed, a takeover served older data.

**Cause.** A replay that found no commit mark read only 2 MiB further, or 384 KiB of a ring with no record, since [reading whole rings](old-ring-is-read-whole.md) takes too long.

**Fix.** A ring is trimmed behind its checkpoint, so it is almost all holes. Without a mark, the replay now covers the whole ring, and skips the holes that each drive reports.

**Test.** `GapOfAnyLengthInASparseRingIsDamage`, which failed before. The original case passes.

**Cost.** The replay of a ring with no mark sends about one `find_data` to each drive, one after another, and reads 128 KiB instead of 384 KiB or 2 MiB. Drive files
that were copied without their holes make it read the whole ring.

**Not fixed.** Block devices and the enclosure of release 1.2.0 report no holes, and keep the old bounds.
