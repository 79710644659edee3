# A hung drive delayed the takeover of every volume

Found in the project's documents.

**Cause.** One transaction fences all volumes, and the enclosure answered it only once their old writes had ended. A new connection waited for those of
the one that it replaced. And a journal group counts only after all earlier ones, so one hung write stopped its shard's journal.

## Why the fence alone was not enough

In the simulator, each drive in turn hung just as the owner died, holding none of its writes. That is the best case of such a fix. One volume
then got up to 1,000 writes of 16 KiB, with a cache of 4 MiB, at format level 3.

| | Drives that stopped the writes, of 24 | Of the 12 with the survivor's half of the pool |
|---|---|---|
| Without batteries | 14 | 10 |
| With batteries | 13 | 9 |

## Fix

All of it is in the enclosure, and needs no new message.

| Part | Change |
|---|---|
| Fence and replacement | They wait 500 ms. The write then stays in the drive scheduler, which makes every overlapping command wait, so no client can tell it from one that ended before the fence |
| `find_data` and zeroing | They bypass the scheduler, which is why an earlier analysis rejected this design. A hole now ends at a write in flight, and zeroing skips that drive for the time being |
| Journal pool | A write gets `media_error` after 0.75 to 1 s, and so do later ones until it has ended. The controller already leaves a segment after an error |

**Rejected.** Failing every command of a hung drive would let replays go on. But a wrong suspicion on a saturated disk would then give hosts media errors.
A plain timeout for journal writes would never commit on drives that are all slow. So a timeout needs a timely write since the last one, and no overdue write on another drive in 60 s.

**A wrong guess.** The former test of the pool, with 3,000 writes, was expected to pass. It stopped at write 437, because its drive also has metadata that destage needs. With that drive
failed instead of hung, it stops at write 97. Its first replacement hung drives that the pool never reached, which an assertion on the longest wait revealed.

**Tests.** `HungDrive` in `sim_test`, of which two were expected failures before, and `HungWrite` in `enclosure_test`.

On real processes on a 32-core VM, one drive's file system was frozen under verified load, and a controller was killed. In the one run of each version in which the drive held an old write,
the fence took 501 ms with batteries, and before the fix 8.1 s, until the thaw, without them. The longest waits of two runs were 0.6 and 1.5 s, against 2.4 and 8.1 s. Every history passed.

**Cost.** A timeout abandons the rest of a segment, and is logged as a drive error. The write audit does not record the end of a write that outlasts a fence.

**Open.** Reads, replays, rings and destage wait for the drive, and every checkpoint waits for its label if it had changed. Without RAID, a volume's
data has no other location. See `KnownIssue.HungDrive*`.
