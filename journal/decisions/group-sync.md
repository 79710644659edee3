# Shared syncs for FUA writes

All figures are single, instrumented runs of e292870 on a 32-core VM, on ext4 without a journal. fio reached 100,300 random
4 KiB O_DIRECT writes a second, and 53,100 with O_DSYNC, so disk scale was 0.165.

## Problem

At level 3 and `--scale 0.14`, two cycles waited 9 and 24 ms with no fault, 165 and 384 ms in a crash, and 157 and 196 ms in a
swap. After a crash, the enclosure's FUA writes took 34 ms on average, and plain writes 0.8 ms. The likely cause, not profiled:
each `RWF_DSYNC` write syncs its file's inode, and those syncs run in series.

## Options

Level 2, `--scale 0.1 --cycles 1 --events swap --event-duration 2s`, with a prototype on the worker threads. Longest waits in ms:

| Data | FUA | Crash | Swap |
|---|---|---|---|
| O_DIRECT | `RWF_DSYNC` | 275 | 328 |
| Page cache | `RWF_DSYNC` | 2,126 | 2,013 |
| Page cache | Shared `fdatasync` | 50 | 149 |
| **O_DIRECT** | **Shared `fdatasync`** | 62 | 84 |
| O_DIRECT, no ring trims | Shared `fdatasync` | 81 | 99 |

So the page cache was a wrong guess. `FuaWriter` (now `DriveSyncer`) implements the chosen row for both back ends, and also checks the sync's result.
Its first timings, at level 3, were 78 and 141 ms for a crash and 75 and 98 ms for a swap.

## Other observations at level 3

- After a takeover, the enclosure ran up to 11,000 deallocations or hole queries a second, probably trims of the unused rings.
- The pool was still being preallocated during the worst swap, when single commands took 100 to 234 ms.
- A nearly full cache sends 4 KiB writes through to their home, at three FUA writes each.
