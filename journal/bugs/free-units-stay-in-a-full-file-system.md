# Free units stayed allocated in a full file system

**Problem.** At format level 4, the drive files kept space that the store had freed, even while writes waited for their file system.
`dyad status` advised a deletion, which then returned too little or nothing.

- Only a holder's memory says which free units have data. A new holder took all for deallocated, so a takeover between a release and its
  deallocation, 2 to 4 s later, kept that space until the units were reused. The end of a drain forgot them too.
- Each partition retained two units of each drive. With drives of 15 TiB, that is 768 MiB for each partition.

**How it was found.** A lab had drives of 2 GiB on an ext4 file system with 100 MB free. It deleted two volumes of 300 MiB, restarted both
controllers 1.5 s later, and filled a third. With 305 MiB live, the drive files ended at 903 MiB, and at 502 MiB after the fix (one run each).

| Option | Cost |
|---|---|
| Store the backed units in the root | The list is unbounded after a deletion, and a section is not |
| Deallocate all free units at each opening | Commands on every drive after each takeover, and a discard of most of a block device |
| **Do so only with under 4 GiB free, once in an epoch, and then retain no unit** | With more free, such units stay allocated until they are reused. Allocation takes the lowest first, so they do not accumulate |

A deallocation takes at most half of a drive's free units and leaves two, because allocation cannot use them meanwhile.

**Not fixed.** An open segment is never collected, so a deletion does not return the part of it that was written: up to 192 MiB for each stream
with drives of 15 TiB. On tmpfs the enclosure keeps no reserve. A full one then stalls destage, and without batteries also discards, and
`dyad status` blames failed drives.

`FullFileSystemTest` in `tests/unit/controller/store/segments` fails without the fix.
