# `upgrade check` missed one hot volume

Found in the [measurement](../measurements/solo-capacity.md) of a solo controller's capacity.

**Cause.** The check compared the total rate with all cores, but one shard serves a volume.

**Fix.** Each controller reports the estimated solo cost of its requests for each shard. The check adds both, and warns above 1.2 cores:
a solo controller had carried 1.03, and not 1.37. Older firmware ignores the field, and adds nothing to the sum.

**Check.** `benchmarks/solo_capacity.py --cores 4 one-volume` ran once, on six CPUs of a busy 32-core VM. It warned at 200,000 op/s, where the solo p99
was 2.1 s, and not at 100,000 (33 ms). It missed 150,000 (831 ms), which the earlier run on more CPUs had carried.

**Cost.** One division and one counter for each request, and up to two bytes for each shard in a report at these loads.

**Still open: saturated drives.** A full cache or a long wait would show them. But arrays upgrade beside restores that saturate their drives, and
`dyad fleet upgrade` stops for this obstacle, so that rule would refuse them. No rule was built.

**Tests.** `CheckReportsTheLoadOfOneShardBesideIdleOnes` and `AddsTheWorkOfCompletedRequestsToTheirVolumesShard`. They use the new field, so they
were not run on the old code.
