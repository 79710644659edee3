# A host that boots during a swap keeps paths to one controller (open)

Found by an independent model that read the host's set-up.

**Cause.** `nvmf-autoconnect` runs once, and Linux reconnects only a path that has once been connected. The array cannot open a connection to a host.

Two fixes were considered. Neither was built, since each needs a test with systemd in a guest.

| Option | Drawback |
|---|---|
| A timer that repeats `nvmf-autoconnect` | It also reconnects other vendors' arrays, and paths that an administrator has removed |
| A persistent discovery association, and a discovery event when the partner returns | It depends on nvme-cli's udev rule, and on every host's options |
