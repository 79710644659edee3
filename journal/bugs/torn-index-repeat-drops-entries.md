# A repeated index write could drop entries

Found by reading, by an independent model that tested the core. It was not seen on real processes.

**Cause.** A write of unknown outcome was repeated in place with the entries that had been added since. If a power loss tore the repeat, a partly filled block
of the first attempt could precede the seal of the second. The entries between them were then in no block, and a sealed segment's groups are not scanned.

**Fix.** A repeat has the same entries. Later ones go into the next write. The first version also reported the failure only for
the repeated entries, so later commits would have waited for a failed drive. An independent model that reviewed it found that.

**Test.** `RepeatedIndexWriteListsTheSameEntries`.

**Cost.** One more index write after a failed one.
