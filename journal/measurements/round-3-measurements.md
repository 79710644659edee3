# Measurements during the development of 1.3.0

All are from 32-core VMs, at format level 2 unless stated.

## The main job in memory

`dyad lab benchmark --scale 1 --cycles 2`, three runs alternating with 1.2.0, at commit 7665691. Each run's worst wait, in ms:

| | 1.2.0 | 7665691 |
|---|---|---|
| Crash | 29, 25, 18 | 21, 17, 15 |
| Swap | 25, 14, 5 | 8, 9, 6 |
| Drain | 17, 28, 10 | 8, 8, 7 |

The first two runs of 1.2.0 waited far longer for the hypervisor, so this shows no loss, and no gain.

## Caches and drives on a disk: a regression

`--scale 0.1 --cycles 2 --events none,swap` on ext4, one run each, at 2012db1. fio reached 31,900 O_DSYNC writes a second. Two
lightly loaded arrays in memory ran beside it.

| | No fault | Crash | Swap |
|---|---|---|---|
| 1.2.0 | 11, 64 | 106, 117 | 103, 154 |
| Level 2 | 9, 8 | 1,310, 772 | 1,418, 921 |
| Level 3 | 11, 16 | 44, 385 | 140, 161 |

Level 2 exceeds the 1 s limit. The suspected cause, not profiled: with O_DIRECT, destage and the ring's synchronous writes into
sparse files saturate the disk, where 1.2.0 merged them in the page cache. That guess was wrong: see [group-sync.md](../decisions/group-sync.md).

## The survivor's memory

With 96 volumes, its anonymous memory was 11.7 MB after the first failover, 21.1 MB after 100 and 24.7 MB after 280. The growth
slows to about 20 KiB for each failover, and had not ended. Over 80 failovers, 1.2.0 grows equally.

## Seeds

Of 60,000 seeds at level 3's default, none had a wrong answer. Seeds 12666, 27949 and 39825 exceed a pause limit with a write, and
are undiagnosed. Another 19 are overloaded, where a run of that size allows 8.
