# Separate machines

Every other test runs all nodes on one kernel. There, a killed process resets its connections, its unsynced writes stay in
the page cache, and a cut link is a proxy whose kernel still acknowledges segments and completes handshakes. The simulator
models the real cases, but only as we understand them.

## Questions

1. **Power loss with no reset.** Does the partner take over, and do hosts leave the silent paths, within the 2 s promise? Does
   the controller return with a cache file that has lost pages, and refuse to trust it (safety rule 11)?
2. **Real partitions.** With packets dropped, in one direction or both, TCP backs off and `connect` hangs. Does exactly one
   controller serve, and does the array become redundant soon after the partition heals?
3. **The enclosure's syncs.** If its page cache is lost, is every acknowledged write still there: while mirrored, during
   heavy destage, while solo, and when the solo controller's cache is lost at the same moment, so that only the drives remain?
   Would the test notice a missing sync?
4. **Operations across machines.** Do `dyad init`, `dyad enroll`, an upgrade and a rollback work when the nodes share no
   file system, address or clock?

The smallest set that answers them is four machines: the enclosure, two controllers, and one for the hosts, which must stay
up to keep the histories.

## Setup

Four 4-core AMD EPYC VMs ran commit 0d90934, with drives and caches on ext4 and no battery backing declared. **The network is a
user-space tunnel that shares their cores, with round trips of 2 ms or more.** Waits of up to 170 ms occurred with no fault, so
these figures say little about the millisecond targets.

The package was installed as in [install.md](../../docs/install.md), with bundle files instead of `ssh`. The machines do not boot
systemd, so `tests/package/systemctl` ran the units. The array had `cores = 2`, a 128 MiB cache and 96 volumes of 4 MiB. Four hosts
issued 6,000 op/s of 4 KiB, 60% writes, two thirds of them skewed. A fifth read all volumes in a loop, so that a lost write would
usually be read before it was overwritten. It could not keep its rate, and its waits are left out.

A power loss kills the processes without closing their connections, and drops the unsynced pages of the data disk. The machine's
kernel answers again at once, so a *silent* one also partitions the machine first.

## Results

One history covers all rows: **4,163,799 operations, with no host error, lost write or stale read**, and a final read of everything.

| Event | Longest wait of each run, ms |
|---|---|
| Silent power loss of a controller | 268, 274, 319, 612, 1,156 |
| Its return, with a quarantined cache | at most 121 |
| Controller cut from controller | 268, 485, 620; one-way 290, 494 |
| Controller cut from the enclosure | 197, 238, 533; one-way 279, 461 |
| Controller cut from the hosts | 287, 291, 302; one-way 291, 293 |
| Controller cut from its partner and the hosts | 317, 427 |
| Those 17 partitions heal, after 4 s | at most 118 |
| `dyad enroll` of a blank controller: one new VM, two erased ones; two booted 1.0.0 | 64, 90, 109 |
| Upgrade from 1.0.0, and activation | 152, 164, 281, 335 |
| Rollback after the activation | 119, 124, 151 |

The array was redundant within 1 s of each boot and each heal. The 2 s and 1 s promises held. The 250 ms target for a silent failure
was missed in 20 of 22 runs. In the 1,156 ms run, the takeover ended after 0.2 s and the hosts' retries arrived 0.7 s later. The
cause of that delay is unknown.

I/O waits while the enclosure is down, so these waits include the outage:

| Power loss of the enclosure | Runs | Outage | Longest waits |
|---|---|---|---|
| Mirrored | 2 | 2.3 s | 2.5 s |
| During heavy destage | 3 | 2.3 s | 2.4 to 2.6 s |
| Solo | 3 | 2.2 s | 2.6 to 3.6 s |
| Together with the solo controller, so that both caches are lost | 3 | 2.3 s | 2.6 to 2.8 s |
| Mirrored, one of them silent | 4 | 5.3 s | 5.4, 6.3, 6.7 and 7.8 s |
| Mirrored, after the fix below | 6 | 5.2 s | 5.4 to 5.5 s |

Afterwards, all three machines lost power while mirrored. All 96 volumes stayed offline until `dyad volume recover`, as documented.

**The test can fail.** With `fdatasync` of the drive files replaced by a no-op, a power loss after a complete destage gave 14,854
`lost_write` violations. The same sequence with the real call gave none. A first attempt at this control found nothing, probably
because it cut the power before the cache had begun to destage.

## Faults found

**A write could starve behind its liveness proof.** After the enclosure returned, seven volumes accepted no write for 1 to 2 s while
the others worked off the backlog. The ghost-write guard kept no history for a host that used one association. A retry on another port
was therefore suspect again if the host wrote anything during the proof's round trip, and its reserved turn blocked the volume.
Loopback round trips are short enough to fit between two writes. The first guess, a full cache, was wrong: it was half empty. A
suspect write now starts the history (b744982). The enrollments ran with that fix too; the solo row was not repeated.

**Two takeovers had no injected fault**, in 11 minutes. Each came 3 to 5 s after an enclosure restart, when a heartbeat mailbox
stalled for the 125 ms of `failure_timeout`. They cost 108 and 319 ms. Congestion of the tunnels is a guess. The mailbox now
[gets twice as long](longest-wait.md#the-hang), which only the simulator has tested.

**Installation.** A controller that starts before the enclosure's installation has finished logs "the drives hold no array" and
restarts until it has. In a rehearsal, `dyad node install --firmware previous.img` on *both* controllers of a new array left them
booting, because `dyad init` writes format level 2. Only their logs said so.

## What this does not show

- **A real reboot.** The kernel's boot ID survives this power loss, so most boots got a new one by a bind mount. Nine quarantined their
  cache for that reason. That tests the decision, not the kernel's ID.
- **That the heartbeat sequence is enough.** Two boots kept their ID, and quarantined the cache because its sequence was behind the
  enclosure's. Here the header page was lost with the rest. A real kernel may write back the header and not the records, which only
  the boot ID detects.
- **Real drives.** No page was torn, no device cache was lost or reordered, and any sync also saved all creates and renames, so a missing
  directory sync would go unnoticed.
- **A power loss at the instant of the silence.** The partition came 0.1 to 1 s earlier. The solo and enrollment runs had no partition.
