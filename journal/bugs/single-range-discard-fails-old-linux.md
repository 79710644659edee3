# A limit of one discard range could fail on older Linux

Found by an independent model that reviewed the fixes.

**Symptom.** Not reproduced. That model recalled that Linux 5.13 to 6.2 fails merged discards if DMRL is 1; that was not verified.

**Cause.** The first fix for slow discards advertised one range for each command.

**Fix.** The ranges are submitted together, and DMRL is 16 again. See [multi-range-discard-exceeds-limits.md](multi-range-discard-exceeds-limits.md).

**Test.** `DeallocateOfTheAdvertisedRangeCountTakesOneCommit`.
