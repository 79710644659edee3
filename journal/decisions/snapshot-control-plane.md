# A snapshot is one transaction after its barriers, and a deleted volume stays a volume

The control plane had to publish snapshots across two owners, undo deletions, and keep locks that no clock ends. This entry has the choices. Only the last section was timed.

## Where a deleted volume goes

A volume can have gigabytes of acknowledged writes in the cache when it is deleted.

| Option | Result |
|---|---|
| Take a barrier, wait for its destage, then drop the reservation | The command waits for destage, an offline volume cannot be deleted, and a forced deletion loses the writes after the barrier |
| Flag it in `config.volumes` | About 50 loops over that list would each have to skip it, and each one that did not would show it to a host or an operator |
| **Move it to a second list, which only the failover code reads** | Nothing waits and no data moves. It keeps one of the 1,024 NSIDs, because the cache file's volume entries are indexed by NSID |

At the limit, a new volume erases the oldest deleted one. Refusing would have broken scripts for 1.3.0 that create and delete over 1,024 volumes in a day. An NSID of an
erased volume is preferred, so such a script with `--now` does not push out another user's deletion. Mappings are not restored: a host could otherwise get an old
copy of a file system that it has mounted from the volume's successor.

## Publishing a group

| Option | Result |
|---|---|
| Store a pending record, take the barriers, publish | Two transactions, and a failed requester leaves a record that someone must remove |
| **Take the barriers, then one transaction** | An attempt number for each volume tells the owner that an unpublished barrier is dead |

A command is one mutation. If it lacks versions it fails, the controller gets them, and it runs again. So the checks before the hold, those in the transaction, the token's
check and the recognition of a retry are the same code, and a refused command never holds a write. It costs one more copy of the configuration for each step.

One attempt number for the whole array was the first idea. Two controllers that snapshot different volumes would then void each other's attempts. Deriving
the number from the retention clock failed on paper too: a controller that booted later can be days behind its partner's estimate.

The end of the mirror session abandons the partner's holds at once. Otherwise a crash of the requester would stop the survivor's writes for the hold's 250 ms.

## A restore is committed by its first transaction

A restore stops the volumes, waits for the destage of the replaced state, and switches. If the command owned those steps, its controller's crash would leave the volumes stopped.
An abort after a timeout would make the outcome depend on the drives' speed. So the first transaction stores the intent, and either controller finishes it. The snapshot of the replaced
state may exceed the limit by 16, since 256 locked snapshots would otherwise prevent the restore that they exist for.

## The retention clock

The wall clock can be set, and a monotonic clock ends with its machine. So the configuration has a counter that each transaction advances by the monotonic time since that controller
saw the previous value. Both controllers then hold a lower bound, and a deadline is written in the same transaction as the reading that it is based on. Counting downtime from the wall
clock was rejected: a restart with a wrong clock would end every lock.

## Early expiry

A deletion frees space only after a merge, which takes seconds in the lab and far longer in a large pool. Erasing the oldest object each second would thus erase everything
before the first result showed. A round instead erases until the measured sizes cover the shortage, and stores that expectation. It counts for 10 minutes, or 10 s with under 2% free.
A lab pool of 1.8 GiB took three cycles of creating, filling and deleting a volume of 90% of it, at about 270 MB/s, with no write error.

## Measured

`benchmarks/snapshots.py commands waits --scale 0.2` on a 32-core VM with a load average of 88 from other work, so these are upper bounds. Each is the whole `dyad` process, with
1,023 volumes and 64,449 snapshots.

| Command | Median; worst of 10, in ms |
|---|---|
| Create, one volume; all | 88; 117. 125; 176 |
| Delete, one volume; all | 84; 101. 99; 126 |
| Clone. Restore | 98; 114. 125; 201 |
| List one volume's | 45; 67 |
| List all, with every volume of each | 523; 778 |

The text of the last now asks for four volumes of each snapshot, and took 61; 78 ms at a load average of 50. With 18,000 snapshots of one volume each it took 850 ms, so the target of 200 ms
holds only for a page (130 ms).

512 schedules of one volume each, all overdue, gave 50 snapshots a second. Controller b waited only until a schedule was a second late, so both worked on the same list, and 7,000 transactions lost their race. It now also waits while the
configuration's clock is under a second old, which gave 60 a second with 7 lost races.

The hosts' longest wait was 37 to 62 ms without a snapshot, and 32 to 69 ms with ten, so that run shows only that the hold is below the machine's noise.
