# One barrier for every revocation

## Problem

In 1.2.0 a front end checked a command's access once. A write that waited for its data, a rate limit or cache space outlived PREEMPT AND
ABORT, LOGICAL UNIT RESET and `host unmap`, and overwrote newer data. Reservation commands also queued behind the writes that they
were to stop, and expired there.

## Options

| Option | Verdict |
|---|---|
| Each front end cancels its waiting commands | Rejected: every queue needs code, and a partner outside the session hears nothing |
| A counter for each volume and nexus, exchanged between the controllers | Rejected: it needs messages, and a transfer at each handover and rejoin |
| The generation of the reservation table as the counter | Chosen |

Every revocation is already a transaction, so the table's generation orders commands against revocations on both controllers and
across boots. A command costs one load of a read-mostly atomic and three comparisons. Each coordinator derives the revocations from
consecutive configurations.

## Details that the first design missed

- **A skipped generation can hide a revocation,** such as an unmap and a map while a controller is paused. Revoking everything at
  each takeover would bounce all queued writes at the worst moment. So a controller revokes all hosts only if it skipped a
  generation, the configuration differs, and it was neither the volume's owner nor its mirror throughout.
- **The generation cannot be a field of the catalog.** A cutover publishes no catalog, so a front end could stay below the owner's
  revocation for good. It is a separate value, which advances at once when the configuration is unchanged.
- **An unmap does not wait for the commit of started writes.** Changes complete in order, so one volume with a failed journal would
  block all later ones. Instead the owner starts no request until those writes have committed, and answers them as retryable. No host
  can tell the difference. A preempt and a reset still wait.
- **Reservation commands have their own queue,** and writes get one turn after each change, or two hosts that change reservations in a
  loop would starve them.

A stored registration names a host entry, and level 2 has no room for the initiator's name. So removing or renaming the initiator
removes its registrations.

## Mutations

Each was applied to `revocation_tracker.cpp`, and fails a directed test in `tests/conformance/iscsi/revocation_test.cpp`.

| Removed | Failing seeds, of 60 |
|---|---|
| Revocation by a reset | 19 |
| By an unmap or a new IQN | 16 |
| By a preempt | 9 |
| After a skipped generation | 0: only the directed test reaches it |

## The campaign's check

The campaign's `revocation` cycle passed 8 of 8 times on 1.3.0. With release 1.2.0's firmware, its first cycle fails with
"controller b acknowledged a revoked write".
