# Accepting the loss of three drives

With a third dead drive, I/O waited without end, and the list of lost blocks was a set of 1,024 pages in the owner's memory.
[docs/drives.md](../../docs/drives.md#a-third-failure) describes the result. The rejected options were judged on paper, not built.

## Where the consent is

Abandoning a drive raises its incarnation, as a replacement does, and leaves it failed. Every reader already took such a unit as gone. A segment with more gone
units than parities can arise in no other way, so it carries its own consent. Only a lost root needs a flag in the configuration, since no layout names its drives.

## What becomes of a segment that cannot be rebuilt

| Option | Cost |
|---|---|
| Fill the spare units with zeros, and rewrite the parities | An update in place (S2). A lost summary keeps the segment forever, every scrub counts its pages again, and only reading a page shows that it is lost |
| Evacuate it (chosen) | Its live pages are rewritten. With 3 of 24 drives, that is 11% of the segments. The collector already marked lost blocks in the map |

## Where the list is

| Option | Cost |
|---|---|
| A stored list | A second structure that each write must update, and that three drives can destroy too |
| Read the whole volume | Complete by definition, but hours for a large one |
| Search the map, and read only the pages of damaged segments (chosen) | One pass over the volume's map, also for each recount of the status while blocks are lost |

## A journal group that leaves no trace

A narrow group is three copies. If those are on the three drives and it was the last, nothing shows that it existed, or which blocks it had. To never return
older data, every block of every volume of the partition would have to give media errors. Instead a volume without a complete cache stays offline, and `dyad volume recover` asks for that
consent separately. The flag is in the root, since the segment may be freed first.

At first that recovery left no mark: `lost-blocks` then said that the volume had no lost blocks. The consent now stores its time in the volume's configuration, in the same transaction, and the list
reports it for as long as the volume exists. A status warning was rejected, since nothing can show that every block has been restored, so it would never end.

## Failing a drive that returns garbage

A count of checksum errors would fail a drive after one corruption that a scrub repairs, and lower the protection for the length of a rebuild. So a repaired page is read back, and only
repairs that do not last count.

## Room for a rebuild in a full pool

An overcommitted pool of 101 MB usable took 146 MB, and its rebuild then never ended. A reserve in each partition's plan would cost every nearly full pool 4% of its dead space, and
so more collection. Withholding writes during any rebuild would stall the hosts of a pool that is 85% full. Regions are now kept back, and only while the pool is overcommitted. The same pool takes 138 MB, and is rebuilt.

## What went wrong

- The first list was shorter than the one after the rebuild, in 4 of 6 seeds with running holders. With holders that started cold, both were equal. A lost page of the map
  is readable while it is cached, and is evicted before its segment is evacuated. Dropping the cache would lose blocks that the evacuation can save, so the list says whether it is final.
- A lost entry of the table cannot simply become free: the journal's section and the map still name its ID, and would release or read the next segment that gets it.
- An idle holder kept all three copies of its root on the dead drives, since no drive was failed and nothing needed a commit.
