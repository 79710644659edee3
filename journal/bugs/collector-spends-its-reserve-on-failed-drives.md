# The collector spent its reserve while drives failed

**Problem.** At format level 4, a full pool with two failing drives ended in the wait "no segment is free". Destage stopped, and
so did the journal, which discards need. No data was lost.

**How it was found.** A lab with drives of 32 MiB and overcommitment was written until hosts got the out-of-space status. Two drive files
were then truncated, and writes, discards and takeovers went on. Both of two runs stalled for the 40 s that the host waited.

**Cause.** A log of the rounds showed victims with 149 of 159 pages live, and the assured free segments at 7, against a reserve of 26.
A segment has on average one of its twelve units on the two drives. Its release gains eleven usable units, while its moves take
94% of twelve. Four futile rounds end a collection, but every discard and every takeover began another.

**Fix.** A victim is rated, and compared with the highest utilization, by the part of its capacity that is on healthy drives. A lower
limit for all victims would instead have reduced what a healthy pool holds. Evacuation still takes any segment.

**Tests.** `SegmentTable.ChoosesNoNearlyFullVictimWithUnitOnFailedDrive` fails without the fix. Three attempts to reach the stall in the
partition's model did not, so only the lab showed it. After the fix, none of nine runs ended in that wait. Four stalled without it. In the three that were examined,
the enclosure granted no returned region, because it could not zero it on the failed drives.
Once grants skipped failed drives, five of five runs passed.
