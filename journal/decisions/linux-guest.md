# The Linux guest and the host settings

**Root file system.** Sharing the host's root over 9p would need udev, nvme-cli and later open-iscsi
installed on the developer's machine, with their services. So the test downloads the packages with all
their dependencies and makes an ext4 image of them. On 2 shared cores, that took 18 to 46 s per kernel,
and a boot under emulation took about 7 s.

**Network.** The discovery log advertises 127.0.0.1. QEMU's `guestfwd` relays through a pipe, which
cannot carry a reset. The guest instead rewrites the portals' addresses to QEMU's alias for the host
with nftables, and drops everything else.

**The per-path timeout.** Paths are hidden block devices without uevents, so no udev rule can match
them. The rule matches the controller's `connected` event and the multipath disk, and runs a script that
waits for the paths.

**A hang that was not the kernel's.** Commands sometimes got no answer until more input arrived. The
shell read the serial port through BusyBox's `cat`; it has not happened since the shell reads the port
itself.

**A slow reconnect.** In one run the target was killed while Linux 6.12 was reconnecting to it, and that
path made no further attempt in the remaining seconds of the run. Linux does not start error recovery
on a controller that is still connecting, so the command in flight waits for the admin timeout. For the
same reason the target keeps the admin queue open for a second after a host closes its I/O queues:
`nvme disconnect` sends its shutdown command after that.

**Keep-alive during setup.** With a 1 s timeout, a slow 6.1 guest's associations expired before their
first I/O queue, and `nvme connect-all` left those paths out. Each setup step now gets at least 5 s.

**Waking from a hang.** A resumed, fenced controller answered the ICReq of the connections in its backlog
and then exited, which cost Linux 60 s on those paths in most of the cycles inspected. New connections
now wait 500 ms after a stall. The guest then failed at ICResp and was connected again 4 s later.

**Silent loss.** The kernel log shows the owner's second portal timing out about 1.3 s after the
first. The `round-robin` I/O policy should overlap the two, but its runs were abandoned: at a load
average of 20 on 2 cores, the guest timed out on healthy paths. In one 6.12 run at that load, writes made
no progress for 180 s after the owner was paused. The array's logs and fio's output were not kept, so
the cause is unknown; the measurement now prints both when it fails.

**Silent loss on a 32-core VM,** worst of 10 cycles, for a hang and a cut:

| Host settings | Writers | 6.1 | 6.12 |
|---|---|---|---|
| `numa` policy | 4 | 2.57, 2.53 s | 2.39, 1.68 s |
| `round-robin` (now shipped) | 4 | 1.33, 1.36 s | 1.25, 1.27 s |
| `round-robin` | 1 | 2.63, 2.53 s | 1.42, 1.54 s |
| `round-robin`, and a Keep Alive with a 250 ms timeout sent to each path every 200 ms | 1 | 2.56, 2.44 s | 1.28, 1.70 s |

The prober did not fix 6.1, so it is not shipped. Connecting one portal per controller is untried. The 180 s stall did
not recur in about 400 cycles.

## Why 6.1 waited twice

From the source of 6.1.197:

- `blk_add_timer` arms a queue's timer 1,024 ms after the deadline. But when that timer finds a request outstanding,
  `blk_mq_timeout_work` arms it for that request's exact deadline.
- Error recovery first waits for an outstanding Keep Alive. If that command's own timeout started the recovery, it
  completes only at its second timeout, 1 s later. A retry that has just moved to that path waits with it.

So every path of the silent controller must leave `live` within 1 s, before its Keep Alive expires. The prober's short
timeout was noticed too late for that.

| Option | Outcome |
|---|---|
| Reset the sibling when one path leaves `live` | Rejected from the source: the first path itself takes up to 1.3 s |
| Reset both paths at the survivor's ANA change | Rejected from the source: a reset sends Property Set to the silent controller, with a timeout of 60 s |
| A watchdog that destroys the sockets | Not built: it needs `CONFIG_INET_DIAG_DESTROY`, and its own delays look like silence |
| Keep one admin command outstanding, so that the kernel's timer stays exact | Chosen: `dyad-nvme-monitor` and the Long Poll command |

Linux 6.1 on a 32-core VM that also ran simulator seeds, worst cycle of a hang and of a cut:

| Monitor | Writers | Cycles of each | Hang, cut |
|---|---|---|---|
| No | 1 | 8 | 2.73, 2.76 s |
| Yes | 1 | 16 | 1.26, 1.41 s |
| Yes | 4 | 8 | 1.21, 1.22 s |

The bound is now the outstanding Keep Alive: half a second until it is sent, and its timeout of 1 s.

In that run, 4 of 8 crashes took 426, 515, 790 and 1,025 ms with the monitor, and the others at most 44 ms. The guest's 8
cycles without a fault, which came next, took at most 47 ms, so the records do not show that it lacked CPU.
Their kernel log was not kept, and the cause is unknown. In
76 more crashes with the monitor, without simulator seeds beside them, the worst took 78 ms.

## How many emulated CPUs

With two CPUs on two threads, the kernel once panicked at boot on an int3 in a patched jump label. These runs were on a
2-core machine whose load varied between 2 and 11.

| Option | Result |
|---|---|
| Two CPUs on one thread | 7 of 8 tests passed. In the other, keep-alive timeouts kept resetting the paths |
| One CPU | 15 of 15 passed. The test with two databases was stopped after 12 minutes |
| **One CPU, and a second after the modules are loaded, for that test only** | Chosen |
