# Drive health, the rebuild and the scrub

At format level 4, a hung drive blocked commits, reads and journal scans, and nothing restored the parity after a failure.
[docs/drives.md](../../docs/drives.md) describes the result. The rejected options below were judged on paper, not built.

## How to tell a slow drive from a slow array

| Option | Why not, or its cost |
|---|---|
| A timeout of wall time for each command | A pause of the enclosure or of the thread blames every drive in use. An unreadable drive lets a replay drop a group (S5), so a false verdict can lose data beside two silent faults. [A 5 ms timeout already had](../bugs/slow-connection-chose-old-root.md) |
| Compare with the other drives' latencies | A journal group has three commands, and an idle shard has no others to compare with |
| Rounds that end when a read has succeeded (chosen) | One probe every 5 ms while a command waits and hosts read nothing |

Writes need their own rule, since slow syncs or a rate cap delay all of them while reads stay prompt.

Reads have no timeout. If they failed when late, three slow drives would make their rows unreadable forever. Instead the caller is told, and
the reconstruction takes whichever columns arrive.

## How a rebuild knows that a column is right

With one column missing and one corrupt, the remaining parity shows that the row is inconsistent, but not where. With two missing, it shows nothing.

| Option | Cost |
|---|---|
| Ask each page's owner for its pointer | A map lookup for each page, three kinds of owner, and no answer for a page that is not published yet |
| A checksum for each page in the summary (chosen) | 24 bytes for each page instead of 16. A full stripe has 636 pages instead of 637 |

## Who knows whether a third drive may fail

Reports are late, and one from before a failure would overstate the protection. So the configuration has an upper bound for each partition. Failing a drive
raises it in the same transaction, and the holder lowers it with a report that names the drives' states, after a root.

The first design kept only a mask of the drives that were not yet rebuilt. That shows no tolerance until the whole rebuild has ended, although the segments without
redundancy are done first.

## A first run on real processes

Two drives of 24 were failed by command, with 2 GiB of data, no host load, and one core for each controller. The 32-core VM had a load average of about 55, so the times are only indicative.

| | |
|---|---|
| Used space of the two drives | 224.8 MB |
| Written by the rebuild | 224.7 MB |
| Read by it | 1,728 MB |
| Until one failure was tolerated again; two | 1.1 s; 3.1 s |
| A scrub of 2.1 GiB | 7.3 s |

With 4 hosts at about 3,600 op/s, one drive then hung and another failed. Both were failed after 10 s and rebuilt, and no host waited over 32 ms.
With a full cache and drives capped at 80 MB/s, the longest wait was 1,021 ms with a hung drive, and 833 ms without a fault. Each is one run.

## What went wrong

- After an outage of all drives, each was suspect for 10 s. The allocator then ignored suspicion, and kept choosing two drives that had failed since (seeds 11222 and 13162).
- That run also wrote 318 repairs on healthy drives. A late read counted as a failed one, and its drive was prompt again when the reconstruction ended.
- An idle partition never finished its rebuild if only the second segment of the journal's frontier had the failed drive: only the first was checked.
- A rebuild that pinned its segment would have delayed every release of the partition while it waited for an absent drive. It pins only while it writes, and
  every repair first checks that the layout is unchanged.
