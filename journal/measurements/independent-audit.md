# The independent audit

2027-01-08

**Problem.** The array and `dyad-host` could share a misreading of NVMe or of a promise.
`tests/audit` has its own client and checker, in standard-library Python, written from the
documented behaviour of Linux and of the command line.
docs/audit.md lists the promises and their checks.

## Decisions

- Each attempt of a write carries its own data. With identical data, a write that is legally applied
  twice looks like a stale read.
- A probe host sends on every path whatever its ANA state. Hosts with short timeouts leave a deposed
  controller too early to see a stale read from it.
- The link proxy delivers a delayed write together with its FIN, which alone could make the array
  drop it. So the client can also delay its own output and lose the reset.
- Zeros are not unique values, so a read of zeros with several possible sources is checked less
  strictly. The checker agrees with an exhaustive search on 1,000 random histories of five commands.

## First runs: inconclusive on pauses

Four partial runs shared 2 cores with compilers, at load averages of 8 to 26. Of 32 scenarios, 22
passed at least once, 4 only failed, and 6 never finished. The failed records that were examined had
long or unfinished waits and no data violation. The failures of the drain and upgrade scenarios were
not examined.

In one run the client's threads ran for 6.9 s and waited 302 s for a CPU. `nice` was a wrong guess:
the scheduler groups processes by session. Raising the client's group then left the array starved,
with a takeover that had no fault. No limit, seed or request rate was changed. The record now lists
the client's own stalls, for diagnosis only.

With the shipped host settings, a host that stalls for about a second loses all four paths to the
keep-alive timer, and then waits for `reconnect_delay` as well: one 1.3 s stall gave a 2.4 s wait.

## Complete runs

On a 32-core VM, 31 of 32 scenarios passed. The other found a defect: a rollback was refused while
the partner was booting, because the heartbeats sent during the cache check carried an empty report.
c208b3e fixed it. On that code all 32 passed in one run on 2 cores, with seed 1 and one pass per
scenario. At e9400e2 all 32 passed on 4 CPUs of a VM, with seed 2 and at least 6 s per scenario.
The resync scenarios see `resyncing` before their kill, but do
not prove that the kill preceded the cutover.

## iSCSI, reservations and compare-and-write

A model that wrote none of the product added the iSCSI initiator and the cluster. It wrote both before it read any of the
target's source.

- A general search for a linearization is exponential. Each compare-and-write stores a unique value, so the applied ones
  form a chain, and one pass over it decides the question exactly.
- A write whose connection was lost can land at any later time, so its status says nothing about fencing. Each member
  therefore has its own block, which an arbiter reads just after the preempt and just before the next registration.
- A write that arrives after the preempt is the easy case. Half of the members withhold their data after the R2T, so the
  array has accepted the command before the preempt and receives the data after it.
- A new iSCSI login ends the old session, which alone would drop a delayed write. Those scenarios suspend reconnection.

**Mistakes of the audit.** The first initiator took the target's Asynchronous Message for a protocol error. The second
found a newly mapped LUN only at its next poll, and charged that second to the array; it now scans on the message. And the
iSCSI variant of the lost-reset scenario inherited the 1 s limit of planned events, which the host's own ping timers use
up (1.001 to 1.054 s). A silent path is a failure, so that variant has the 2 s limit. NVMe keeps 1 s.

**A defect: the upgrade never finished.** With iSCSI hosts and about 50 reservation changes a second, every upgrade cycled
through `precheck`, `evacuate` and `restart` every 3 s. Hosts saw no error. A reservation change is a configuration change,
and after each one the array is not `balanced` until the partner has applied it. One such sample cancelled the restart,
which waits up to 3 s for iSCSI hosts to leave. b5002d2 delays the restart instead.

**A defect: a corrupt copy counted as redundancy.** Repeating the corrupt-cache scenario on one array ended in media errors. It
looked as if the test had destroyed both copies of a record, but the array had reported `redundant` between the two faults, a
second after it had logged the first copy as corrupt. Only the joiner verified its records. An owner that booted on a corrupt
cache cut over without repairing those that the joiner already had. `replace_partner_after_corrupt_boot` reproduces the loss
with one corruption and one replacement. The owner now verifies the records that it kept through its boot, and awaits their
repair, before it ends a resync. It skips later records, so that an upgrade's rejoin takes no longer.

## Results

The runs are on a 32-core VM, with seed 1 and at least 6 s per case. Other tests also loaded it in the first two. The counts and waits are
those of the passed cases, without the negative controls.

| Firmware | Cases | Failed | Commands | Preempts | Longest planned wait | Longest wait after a failure |
|---|---|---|---|---|---|---|
| b5002d2 | 104 | 1, the corrupt copy | 903,384 | 8,220 | 0.50 s | 1.34 s |
| ddc9de9 | 105 | 3, on pauses only | 796,797 | 6,769 | 0.99 s | 1.47 s |
| 5fe805b, with 1.0.1 as the previous image | 105 | 0 | 1,035,722 | 10,446 | 0.51 s | 1.13 s |

The three cases had waits of 1.2, 1.8 and 2.5 s against the 1 s limit, as their first violations. At those times another test was
running 100 arrays on the same CPUs, and the client itself stalled over 20 times in each case, for up to 0.56 s. CPU starvation
is the likely cause, but that run does not establish the pause limits. The same three passed at b5002d2.

**The backport to 1.0.1.** With 1.0.1 in place of the current image, both NVMe `corrupt` cases pass. They do not include
`replace_partner_after_corrupt_boot`, which is registered only for mixed hosts. So that scenario was also run with NVMe hosts,
through `run_logged_case`. Seeds 1 to 3 pass on 1.0.1, and all three end in a media error on 1.0.0.

Release 1.1.0 (735e4d4) passed all 105 cases again, with 1,025,246 commands.

## Release 1.2.0

A model that wrote none of the release's features reviewed each product change since 6b4acaf, and fixed two defects.

**Two optimized controllers.** 1.2.0 tells hosts of a handover after 20 ms, and older releases at once. After a handover to
an older release, both controllers therefore reported the volume as optimized: 57 times in 200 moves, for up to 16 ms. The old
owner forwarded, so no data was at risk. Ten runs of the upgrade cases missed it. The new
`move_volumes_with_mixed_versions` reported five `two-owners` violations. Since 3f31a75, an old owner does not delay beside such a release,
and ends its delay when the new owner reports that it has notified. The same 200 moves then showed no overlap.

**A repair that a handover dropped.** An owner that found a record corrupt asked its partner for a copy, but discarded the
reply if it had handed the volume over meanwhile. Replacing the new owner then lost the record, in all 40 seeds of
`RepairOfACorruptRecordSurvivesAHandover`. That takes a fault in each cache, which promise 1 does not cover, but the array knew
of the first one. f68ab0e stores the reply. A `mirrored` volume still reports `redundant` during a repair's round trip, and
nothing verifies the partner's copy between resyncs.

`interrupt_handover` is also new. It kills or stops either controller within 3 ms of a drain's handover, or cuts the mirror link.
The cut is confirmed only after about 30 ms, so it may miss the delay.

On the idle 32-core VM, 071d602 passed all 111 cases, with 1,153,202 commands and 11,918 preempts. The longest wait was 0.51 s
in planned events and 1.13 s after a failure. Its simulator passed seeds 1 to 100,000 with 1,503,600 faults and full coverage.
Two were overloaded, both with a 64 KiB cache and drives capped at 2 MiB/s: 82145 by 73 ms, and 2688 by 475 ms. In 2688, one
controller journaled and destaged about 670 records in 2.8 s, with no mirror link and no handover.

The release commit, 99f6eee, passed all 111 cases again with 1,141,265 commands, and gave the same result for the 100,000 seeds.

## Release 1.3.0

A model that wrote none of the release's product code read the changes since a78577b to revocation, confirmation, the
enclosure, the cache file, journal replay, admission, destage and enrollment. It read only part of level 3's journal pool and
checksums. The earlier audits had missed a whole class of defects: their hosts never stalled in mid-command, and nobody swapped
a file under a running node.

| New promise | Scenario |
|---|---|
| No command outlives a preempt, an unmap or a reset | `revoke_held_writes`, with the negative control `hold_writes_without_revoking` |
| Only a current configuration gives a size, a final error or access | `change_configuration_during` |
| A swapped cache file is not trusted | `swap_live_cache` |
| Blank, old and replaced drives are not trusted | `swap_drives`, `swap_drives_after_write_through`, `replace_open_drive_files` |
| Level 3 survives a power loss, with or without batteries | `lose_power` |
| The pause limits hold beside bulk writes | `kill_beside_bulk_writes` |
| The five original promises hold at level 3 | Every scenario, with the profiles `level3` and `nobattery` |
| Journal and drive damage is reported; tokens and secrets; volume limits; a full file system; 50 ms for small requests | None |

A simpler `revoke_held_writes` would pass without the barrier: a unit attention stops the first held SCSI write,
a reservation or a missing mapping stops all of them, and an overwrite invokes the ghost write guard. So the victims regain
access and consume their attentions, the volume has no reservation, and nobody overwrites the blocks.

The review predicted four wrong answers at level 2. Three were real, on processes built from 8ee4272:

| Trigger | Result | Fix, in 1804e09 |
|---|---|---|
| The enclosure runs on an old copy, both controllers refuse it, and one is restarted | The new boot advanced the copy's generation, so its partner accepted the copy too. Both served it, and then refused the true drives as old | A refused process stays refused |
| The copy lacks only a solo controller's write-throughs | No generation or checkpoint differed, so a read returned old data | Level 2 counts commits too |
| Copies are renamed over the drive files of a running enclosure | It wrote to the unlinked files with no warning, and its restart lost those writes | It polls the files' names |

The fourth was wrong: a copy of a cache from a long cut of its enclosure link is harmless, because that controller leaves the mirror.
Reading also found that an isolated controller refused a new token with a final status, and could finish an upload whose token
had been revoked. f5c7d82 fixed both.

The first fix of the renamed drives also failed their reads, and the audit reported 143 host errors. Since 483b89c only changes
fail. The names are polled, so at level 2 a write-through or checkpoint within about 45 ms of the rename can still be lost.

**The first whole audit did not pass.** On a 32-core VM with the drives on one shared disk, image 83bf6d5417394520 and its
level 3 twin passed 399 of 411 cases, with 2,903,969 commands and 23,306 preempts in those. No case reported wrong data, a host
error or a fencing violation, but seven ended before their record was checked.

| Failed cases | Finding |
|---|---|
| `level2`: `drain_and_replace`, 2.70 s against 1 s, and `kill_both_and_restart_one`, 2.36 s against 2 s. `level3`: the latter, 2.26 s, and `lose_power`, 2.05 s. `nobattery`: `kill_during_resync`, 1.34 s against 1 s before any fault | **Open.** The client logged no stall. In the three records that were kept, a solo controller's writes took up to 350 to 650 ms, so hosts reached their timeout of 250 ms, and lost 1 s in each reconnect. The run does not show whether the shared disk or the enclosure's new FUA writes made them slow. A run beside 1.2.0's enclosure would |
| `nobattery`: both variants of `kill_beside_bulk_writes` | **Open.** The hosts with short timeouts had not completed their I/O 30 s after the kill |
| Level 3: `replace_open_drive_files`, twice | The scenario was wrong: the enclosure rightly refuses the copies as old. It now requires that refusal, restores the originals and checks the data |
| `revoke_and_resize_during_cut` with mixed hosts, three times | The scenario was wrong: it awaited iSCSI paths to a controller that reaches no volume |

### The released code

All runs were on a 32-core VM. The audit and the sanitizer run precede the last two fixes, 09995ca and 20c35f1.

| Check | Result |
|---|---|
| The audit, with the disk to itself | 399 of 400 cases and 3,852,983 commands. The failure was a [bug](../bugs/record-corrupted-during-its-copy.md), fixed since |
| An independent model's recorded load, without batteries | 8 runs and 14 million sector reads, with no wrong read. One had a 16 s wait, the known issue of an [isolated controller](../bugs/isolated-controller-holds-multipath-io.md) |
| Campaigns of 96 cycles, with and without batteries | Both passed. The longest waits were 989 and 790 ms |
| Seeds 1 to 100,000 | 21 exceed a pause limit and 42 are overloaded, which [fails the run](failing-seeds.md#seeds-1-to-100000) |
| The testers' 154 scripts | 151 passed. `events-clock` lacked libfaketime, and `resize-extents` meets the limit of 64 extents. `takeover-disk-stall` waited 1,357 ms against its 500 beside other tests, and 240 ms in a second run on a quieter VM |
| Ten of them with held commands, under AddressSanitizer | All passed |
| Upgrades and rollbacks from 1.2.0 and 3f144f6 under load, with and without batteries | No data violation. Beside other tests, the rollback to 3f144f6 without batteries waited 3.6 s. Two further runs of it on a quieter VM waited under 0.1 s |
