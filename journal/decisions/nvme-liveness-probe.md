# The round trip that proves an NVMe host's liveness

Safety rule 12 needs a message from the target that a stock host answers, and only while it still uses
the association. Linux posts a new Asynchronous Event Request after an event only if the controller is
live, and it leaves that state before it fails any command over. The options below were compared by
reading `nvme_complete_async_event` in Linux and `nvme_ctrlr_process_async_event` in SPDK; only the
last was built.

| Round trip | Cost to Linux |
|---|---|
| R2T | Not available for an in-capsule write, which every 4 KiB write is |
| Next Keep Alive | Up to half the keep-alive timeout, twice |
| ANA change notice | A read of the whole 36,880-byte ANA log, and an update of every namespace |
| Notice of an unknown kind | A kernel warning each time |
| Vendor-specific event (type 7) | A uevent each time, which runs udev's rules |
| One-shot event (type 4) | Nothing today, but proposed kernel patches add a handler |
| **Unassigned type 5** | One work item. SPDK also ignores it and posts again |

Type 5 is outside the specification, which is its cost. Against an in-memory volume layer that
demanded a new proof every 200 ms, Debian's 6.1 and 6.12 kernels answered the probes and logged
nothing about them.

A gap remains: Linux can send I/O on a new association just before it enables events. Until that Set
Features command arrives, the target cannot tell it from a client that never will, and only the
keep-alive deadline protects those writes.
