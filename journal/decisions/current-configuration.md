# Only a current configuration gives a final answer

## Problem

A controller of 1.2.0 that was cut off or paused reported old sizes, failed writes to new blocks for good, and accepted an unmapped
host. NVMe compared its catalog only with its own control reactor's, and iSCSI read the whole table, for two errors only.

## Confirming a configuration

| Option | Verdict |
|---|---|
| A lease | Rejected: no safety rule may depend on a clock |
| Read the reservation table | Rejected: 60 hosts that scan 96 namespaces would each read the whole table, in the takeover's loop |
| Only the generation in a heartbeat's reply | Rejected: hosts could not connect while the enclosure is down and the mirror still serves |
| A generation from the partner or from a heartbeat, whichever is first | Chosen. Beside 1.2.0, only the heartbeat |

The partner's answer is enough, since only the two controllers change the configuration. The ANA log is not confirmed, or an isolated
controller could not send its hosts away. An Identify that cannot be confirmed ends the association instead of failing, because Linux
does not repeat a failed scan.

## Completing a change

An owner outside the session already reports `applied_generation` in its mailbox, as 1.2.0 does, so a change waits for that. An
owner without a heartbeat may only be paused. If this controller is not eligible to take its volume over, waiting would block the change for
as long as the owner is away. So the volume is released, which raises its epoch and leaves it without a holder. Only volumes
that the pending change affects are released: a new epoch voids a consent to data loss.

## Cost and mutations

On an idle lab with epoll, a confirmed READ CAPACITY took 0.15 ms from a Python client, and a login 0.34 ms (means of 20).

Each mutation of `coordinator_config.cpp` fails a directed test in `tests/conformance/iscsi/revocation_test.cpp`. Random faults rarely
open the window, so the directed tests matter more than the seeds.

| Removed | Failing seeds, of 60 |
|---|---|
| The round trip | 2 |
| The wait for an owner outside the session | 1 |
| The release of a silent owner's volume | 0 |
