# Damaged or torn journal records

2027-01-08. In 1.2.0, one flipped bit in the descriptor of LSN 127 dropped 875 later writes silently. The replay ended with
the first chunk that had a gap, so it never read the descriptors that showed the record to be committed.

**How far to read.** A writer has at most 1,024 descriptors in flight. The whole uncommitted window would cost 512 KiB for
each volume in every replay. The scan reads 4,096 positions (128 KiB) past the last record. This was calculated, not timed.

**Evidence for the newest record.** A commit mark seemed to need a new format level. It does not: 1.2.0 skips an entry with
no kind. The first design put the mark at `last_lsn + 1`. One damaged sector would then destroy the record and its mark,
and treating any garbage there as damage would take a volume offline although its owner's cache was intact. The mark is in
the next page instead. Correcting single bits from the CRC was rejected, because it covers only one kind of damage.

**Accepting the loss.** Ending the log at the damage is simplest, but discards every later write. Skipping the record has a
hazard: the old cache returns with it, and overwrites a later write-through.

| Option | Result |
|---|---|
| Destage past the damage before serving | An unreadable record would stall the recovery for good |
| Give the surviving records new LSNs | The ring cannot be rewritten atomically |
| Load all records, raise `journal_start_lsn`, and list only this cache | Chosen. It fits level 2, and any other cache drops its records |

The existing recovery from a lost cache had the same hazard, and the same rule closes it.

**Mutations** are in [journal-pool.md](journal-pool.md).
