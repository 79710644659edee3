# The live cache

## Problem

With two 8 GB cache files on ext4, release 1.2.0 stalled at half full, most likely in dirty-page throttling. A wrongly declared
battery made it trust a file that had lost pages. And after a failed `fsync`, the unit's second `fsync` succeeded, because Linux
reports a write-back error once.

## Options

| Option | Outcome |
|---|---|
| A configuration key for a second path | 1.2.0's supervisor refuses unknown keys |
| A saved file with a "complete" marker in its header | A copy of the path would be old or empty whenever the controller runs, and 1.2.0 would not find the live cache after a crash |
| **The path is a regular file or a link into `/dev/shm`** | One rename is both the marker and its removal. `cp` and 1.2.0 follow the link, and a reboot leaves it dangling |

The live cache waits for level 3, because 1.2.0 would not save it at a stop. It moves at a boot, not at the activation: copying
8 GB under running stores would need a second write path. The activation only ends the trust in the mapped file. A rollback
saves the cache before the restart into older firmware.

A file is verified in place before it is loaded, so that another array's file or a stale one is never moved. Without room in
`/dev/shm`, as in a default container, the controller maps the disk file and warns instead of staying down.

A failed `fsync` of a mapped file invalidates it: the kernel may already have dropped the pages. A failed save can be repeated,
because each attempt writes every byte from memory.

On DAX, flushing the cache lines of each page and descriptor would add a second store path that no machine of ours can test.
So a DAX file is mapped directly only where the platform flushes the CPU caches itself. Other DAX devices count as disks.

## Not measured

The time to save and load 8 GB, the main job with live caches, DAX, and `mlock` on a machine with swap space.
