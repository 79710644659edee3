# Fencing in a multi-core enclosure

## Problem

A transaction is on the takeover's critical path. It must be durable, and must stop the old epoch on every reactor,
while the per-command check takes no lock. The rejected options below were reasoned about, not built.

## Order of the steps

| Option | Rounds over the reactors | Verdict |
|---|---|---|
| Revoke, commit, grant | 2 | A crash before the commit leaves a holder that was told `fenced` and still holds the volume |
| Commit, then replace each reactor's table | 1 | One reactor accepts the new epoch while another still executes the old one |
| Commit, revoke and drain, publish one atomic generation | 1 | Chosen. The check costs one more load of a read-mostly word |

Markers need no drain: they share one group commit with transactions, and are checked again when it starts.

## What a fence waits for

The first idea was that a write has finished when `pwrite` returns. That is wrong for FUA. The next owner reads the
journal and treats what it finds as durable, so a later power loss would leave a gap before acknowledged records. A
fence therefore waits for the syncs of FUA writes, and a starting enclosure syncs every file before it listens.

## Zeroing

Zeroing inside the granting transaction would put an unbounded hole punch in front of a takeover. Extents are zeroed
when they are released instead, 1 MiB per call, because a punch holds the inode lock that writes to that drive need.
The dirty set is not stored. After a restart all free space is zeroed again, and `SEEK_DATA` skips the holes.

## Abandoned connections

The last handshake message of an abandoned attempt can arrive after a later attempt has opened. If commands followed
it, they would overwrite newer data under a valid epoch. Connection sequence numbers do not order two boots of a slot.
So a client sends nothing until the enclosure says `ready`, and an abandoned attempt carries no command.

## Failed syncs

A flush covers all earlier writes of its connection, so after one failed sync no later flush can truthfully succeed.
Failing only the pending flushes would let a second volume checkpoint lost writes. The failure ends the connection,
and safety rule 3 then makes the controller destage again.

## Measurements

Two runs of a throwaway client on tmpfs, with one drive reactor, on a shared 2-core VM: the first at a load average of
7, the second at 1. Each cell has both. The CPU time is the whole enclosure process's.

| Operation | Enclosure CPU | Median round trip |
|---|---|---|
| New epoch for 96 volumes, 16 KiB system value | 255, 402 us | 364, 570 us |
| 1,024 volumes, 128 KiB system value | 3.8, 4.0 ms | 9.7, 5.0 ms |
| 1,024 volumes, 2 MiB system value | 11.2, 14.7 ms | 43, 20 ms |
| Marker update at depth 1 | 33, 131 us | |
| Marker update at depth 100 | 0.8, 1.8 us | |

The system value is copied at each stage, and every reply carries the whole table. That work runs on the control
reactor, so it also delays heartbeats. Replies that carry only changes are the first thing to try.
