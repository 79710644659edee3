# An interrupted write-through left blocks unverified

Found in the project's documents, and reproduced by an independent model. A solo owner was killed in a write-through, and a byte that was then
corrupted was served.

## Cause

A write-through has no record, so its intent entries exclude all its sectors from verification.

## Fix

This is a partial fix. A large solo write now gets a record unless destage is urgent, or the cache or the log has no room. In those
states the window remains.

| Rejected by reasoning | Why |
|---|---|
| Both the old and the new checksum in the intent | A power loss can tear the block, and would then cause a media error |
| No write-through at level 3 | The journal alone [cannot sustain the reference load](../decisions/trade-offs.md): hosts waited 4.4 s |

A complete fix needs a checksum for each sector of both versions, since a corrupt new block is otherwise the same as a torn one. The old sectors' checksums
are stored nowhere, so each write-through would first have to read its blocks.

Doing without write-through was tried again on the present admission, with `dyad lab benchmark --scale 1 --cycles 1 --events crash --seed 1 --uniform-writes
--event-duration 19s --setting solo_write_through=false` on a 32-core VM. Hosts waited 7.1, 7.9 and 7.6 s in the crash, and 3.3 to 3.6 s
[with it](table-sector-loses-64-blocks.md#cost). So the bug stays open: `KnownIssue.WriteThroughExcludesItsBlocksFromTheirChecksums` shows it.

A third attempt kept the write-through only for blocks without a checksum, which need no intent. That closes the window, and is in the commit
"Give a solo write of checksummed blocks a record". But in a full cache, a solo write of 512 KiB beside small writes then exceeded the pause limit of 2 s
(`WriteStarvation.EachClassKeepsThePauseLimitInAFullCache/9`). The other simulator tests and 200 mixed-traffic seeds passed. It was reverted, since one
failed controller causes that pause, while the bug needs both a second failure and a corruption of a block that no host retries.

## Test

`LargeSoloWrite.GetsARecordWhileDestageIsNotUrgent`.

## Cost

Such writes reach the drives twice. It is not measured.
