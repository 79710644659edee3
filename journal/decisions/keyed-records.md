# Keyed records, and transactions that carry only changes

## Problem

The configuration was one value, which every change rewrote and both controllers parsed and validated again. A takeover did that too, to count itself, and so did each reservation command.
Every reply of the enclosure had the whole table. 65,536 snapshots and 150,000 audit entries would have made that value tens of MB.

## Where the records are

| Option | Why not |
|---|---|
| In the partitions. Not built | A change could not be atomic with the configuration, and the partner could not list them |
| One reservation for each record. Not built | The table is limited to 16 MiB, and each snapshot in the store's copies has all of it |
| **Opaque keys in the enclosure's store** | |

A change needs no condition of its own. It advances the generation, so the existing compare-and-swap covers whatever its author has read.

The API's threads read the records while the control thread changes them. So a `RecordSet` is a list of immutable chunks of 8 KiB in their wire format. A copy shares them, a boot's transfer is their
concatenation, and a comparison of two generations skips the chunks that they share.

## Their copies on the drives

A log of the copies begins with a snapshot at each start, at each deletion of a volume and when it is full, and the commit waits for that.

| Option | Why not |
|---|---|
| The records in each snapshot (4f9dca0b, replaced in d6b8b7e4) | Up to 104 MiB to five drives, possibly inside a takeover. It does not fit the log's 17 MiB |
| A second log for the records. Not built | A failed holder, and each start, would still need a snapshot before the next commit |
| **A base in the background, and the changes since in each snapshot** | |

The list of changed keys is itself a table of records. So the file, its digest and the logs needed no further format. It doubles the keys that a change writes.
A drive under 3.25 GiB has room for less than the limit. If neither the base nor a snapshot fits, commits go on without copies, since a takeover must not wait for space.

## Deltas

A reply has the changed reservations and records, and every marker. Sending only the changed markers would save about 8 KiB with 1,024 volumes, and under load nearly all change. With all of them,
a partition's [root marker](root-marker.md) is exact by construction, and the list also shows the removals.

Host reservations are records, but the configuration in memory still has them, so no edit had to change. A reservation command therefore still copies the configuration, though it parses nothing.

## Measurements

`dyad lab benchmark --format-level 4 --scale 1 --cycles 5 --events crash --event-duration 1s --no-fill`, on idle 32-core VMs, in alternating runs. **Each cell is one run**: the median and the worst longest wait of five crashes, in ms.
The first two rows share a VM, and so do the last two. Unrelated changes lie between the first two commits, so they do not isolate a gain.

| Commit | 96 volumes, 60 hosts | 1,024 volumes | 256 hosts |
|---|---|---|---|
| e6d1c2f7, before | 592; 996 (*) | 69; 87 | 76; 165 |
| 6b8b3249: records, deltas, no configuration in a takeover | 27; 32 | 59; 80 | 55; 67 |
| 7ee83a0b, the parent of the next | 261; 480 (*) | 61; 105 | 144; 564 (*) |
| 103dcb25: only changed reservations are decoded | 29; 32 | 57; 110 | 54; 64 |

(*) These runs exceeded the pause limit in a rejoin. Two were the first on their VM, where new memory is slow. The cause was not confirmed.

**The target of 1.5 times is missed: both sizes take about twice as long.** The last row's takeovers, by the controller's own log, in ms:

| | Fence | Recovery | Hosts' retries | Whole pause |
|---|---|---|---|---|
| 96 volumes, 60 hosts | 1 | 1 | 2 to 6 | 13 to 30 |
| 1,024 volumes | 5 to 7 | 6 to 10 | 0 to 3 | 35 to 109 |
| The same, before 103dcb25 | 7 to 10 | 8 to 11 | 0 to 3 | 51 to 100 |
| 256 hosts | 1 | 1 | 19 to 37 | 27 to 60 |

The same commit shortened the median failback of 1,024 volumes from 47 to 32 ms.

`benchmarks/limits.py commands` has 1,023 volumes mapped to 255 hosts, and 64 snapshots of all. These are medians of five, in ms, of which about 30 are the command's start and its connection.

| | Before 103dcb25 | After |
|---|---|---|
| `host list`; with `--json` | 1,372; 1,358 | 132; **330** |
| `status`; `volume list`; `snapshot list` | 65; 59; 49 | 51; 61; 45 |
| Changes of volumes, hosts and snapshots | 91 to 135 | 96 to 135 |
| A start of all three nodes | 684 | 636 |

On a third VM, hash tables for the mappings, and logs of eight times their snapshot, were measured together:

| | Before | After |
|---|---|---|
| Changes of volumes, hosts and snapshots, one run | 90 to 124 | 80 to 121 |
| `host list`; with `--json` | 119; 364 | 132; **385** |
| A crash with 1,024 volumes, two runs | 162; 351 (the VM's first load), and 47; 70 | 44; 50, and 54; 63 |

So the lookups gain about 10 ms for each change, and the longer logs show no gain.

## Wrong guesses

- Parsing a changed configuration once instead of twice did not measurably shorten the commands.
- `host list` was not slow because of its size. Ordered JSON objects search linearly for each new key, and copy their values when they grow, in the controller and in the client.
- A stream of changes starved the partner's transitions. Deferring them after a lost compare-and-swap was not enough: the partner never got that far, since each of its reads was outdated on arrival.

## What stands in the way

| Target | Cause |
|---|---|
| A crash with 1,024 volumes | Each volume has its own epoch and recovery record, so both transactions carry 512 to 1,024 reservations. One record for each partition would remove that. Most of the pause is the backlog after them, whose profile on a shared VM was flat |
| A crash with 256 hosts | The takeover takes 2 ms at either size. The rest is the hosts' retries, where 256 processes share 11 CPUs |
| `host list --json` | It has 262,144 mappings, each twice |
| Grants of regions, and the partitions' other fields | They still rewrite the configuration. No takeover waits for one of its own, but it may arrive while the control thread decodes the partner's |
| The first second after a takeover | The partner does not keep the map warm |
