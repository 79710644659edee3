# A stale second table copy lost blocks that earlier firmware had written

Found by an independent model that reviewed the [second copy](table-sector-loses-64-blocks.md), before any release. The firmware of 3f144f6 wrote
32 blocks, and one later table write of this firmware reached only the first copy. After 3f144f6 had written the sector again, 13 to 32 of the
intact blocks gave media errors.

## Cause

With a broken seal on the first copy, the merge took the second, and overlaid the first copy's entries that had no digest. A seal bit, or a digest
from the scrub, made such an entry look like one that the second copy had too.

## Fix

Two invariants make the merge right without any order between the two writes:

1. The first copy alone is complete. An update takes effect only once that copy has it, and 3f144f6 reads and writes no other.
2. This firmware never stores an entry whose digest bits are all 0. It stores the placeholder 32,767, which is no longer a digest.

So one entry with zeros there shows that 3f144f6 wrote the first copy last, and by 1 that whole copy is right. Without such an entry, this
firmware wrote both copies last, and their seals order them. Blank entries, and ones with overlapping masks, still come from the second copy.

Two more paths broke these rules, and were found by reading. The repair of a bad second copy could give the first a lower sequence than the
second's unknown one; it now writes only the second, which has no test of its own. A recovery skipped an entry that only the second copy had; it now stores it.

| Rejected by reasoning | Why |
|---|---|
| Testing the entries without their seal bits | The scrub's digests still hide them |
| Writing the second copy before the first if they differ | After an upgrade, each first update would wait for two FUA writes in sequence |
| Letting any entry without a digest select the first copy, with no placeholder | A discarded block keeps such an entry for good, so its sector would never be redundant |

## Tests

`TableCopiesModelTest` runs every sequence of 4, and 1,000 random ones of 100, out of 22 operations: writes of 3f144f6, and writes, scrubs
and repairs of this firmware that reach either copy or both. It failed before the fix, as did `RecoveryStoresAnEntryThatOnlyTheSecondCopyHas`.
That model's script passes with each of its three faults.

## Cost

One digest value. By calculation, about 1 in 10,000 first copies that are overwritten with random bytes pass for a write of 3f144f6, and
then lose about 7 blocks. An entry of 3f144f6 whose checksum is 0, one in 2^32, passes for a blank one.
