# A long gap in a ring ended the log

The project's documents had this as a limit. On real processes, 160 KiB of zeroed descriptors in a log of 7,000 records made the last
acknowledged block read as older data. The volume now waits, and names the damaged LSN.

**Cause.** A replay stopped after 4,096 positions with no record, so more than 96 KiB of destroyed descriptors hid all later records. One stripe unit has 256 KiB.

**Fix.** Descriptors overwrite each commit mark that the log reaches, so a remaining mark bounds the log. A replay that has found records and no mark
beyond them reads 2 MiB further, on eight drives. So no damage to one drive hides the records on the next.

The first version read the whole ring in that case. An independent model that reviewed it noted that earlier firmware leaves no mark, so a takeover from it
would read 128 MiB for each volume with a cache of 8 GiB.

**Not fixed.** A ring in which the replay finds neither a record nor a mark is read for 384 KiB, which reaches the next drive. A gap that covers all of that looks like an unused ring,
and any gap of 2 MiB like the end. A [later fix](long-ring-gap-ends-log.md) ends that on drive files.

**Test.** `LongGapInARingIsDamage`.

**Cost.** The replay of an unused ring reads 384 KiB instead of 128 KiB. One of records that earlier firmware left with no mark reads 2 MiB.
