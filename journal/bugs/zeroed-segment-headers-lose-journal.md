# Zeroed segment headers lost the journal

Found by an independent model that tested the core. With both headers of the active segment zeroed, a power loss lost acknowledged writes silently.

## Cause

A sector of zeros passed for the header of a segment that was never used.

## Fix

The first fix accepted zeros only if the next sector was blank too. A second model found two faults in it by reading. A zeroed page, or a blank index
beside written groups, still passed. And the same damage to a free segment would have failed every later replay on its shard, because
such a segment is never freed.

The scan now reads 8 KiB at each header, and decides from both:

| With no valid header | Result |
|---|---|
| The first group and the first index block agree on a nonce | The segment is read as usual, and gets new headers when it is freed |
| A header is zeros, and no contents follow either | Unused |
| Both are zeros, and only the index has contents | Unused: a power loss in an erasure leaves that |
| Anything else | Damage |

The nonce seeds the CRC of every group and index block, so one intact sector determines an equivalent nonce, and a second confirms it.
If the segment was free, the scan finds only dead records.

Not fixed: a lost write of one header beside an unreadable other one still looks like a free segment. A [later fix](zeroed-segment-looks-unused.md) replaced this table.

## Tests

`BlankHeadersBeforeContentsAreDamage`, `RecordsSurviveTheLossOfBothSegmentHeaders`, `BlankFirstPagesOfAUsedSegmentAndItsIndexAreDamage`
and `TornErasureOfAnIndexIsNoDamage`.

## Cost

A scan reads 16 KiB of each segment instead of 1 KiB, in as many commands.
