# A host that booted during a swap kept paths to one controller (partly fixed)

Found by an independent model that read the host's set-up.

**Cause.** `nvmf-autoconnect` runs once, and Linux reconnects only a path that has once been connected. The array cannot open a connection to a host.

**Fix.** Until a host has had paths to both controllers, `dyad-nvme-monitor` repeats that array's lines of `discovery.conf` every 5 s. The CNTLIDs tell the
controllers apart.

| Rejected option | Drawback |
|---|---|
| A timer that repeats `nvmf-autoconnect` | It also reconnects other vendors' arrays, and paths that an administrator has removed |
| A persistent discovery association, and a discovery event when the partner returns | It depends on nvme-cli's udev rule, and on every host's options |

**Test.** `test_monitor_connects_a_controller_that_was_down_at_boot`, with Linux 6.1. Its guest has no systemd, so that model imitated the service's sandbox once with `unshare` and `setpriv`, on Linux 6.12.

**Cost and limits.** A host that can reach only one controller repeats its discovery indefinitely. A restart of the service reconnects a controller whose paths
were all removed. Hosts without the service or those lines are not helped, and Linux's default `ctrl-loss-tmo` still deletes a path after 10 minutes.
