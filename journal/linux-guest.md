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

**Open: silent loss.** The kernel log shows the owner's second portal timing out about 1.3 s after the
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
