# A long gap in a ring ended the log

The project's documents had this as a limit. It was not seen on real processes.

**Cause.** A replay stopped after 4,096 positions with no record, so more than 96 KiB of destroyed descriptors hid all later records. One stripe unit has 256 KiB.

**Fix.** Descriptors overwrite each commit mark that the log reaches, so a remaining mark bounds the log. A replay that has found records and no mark
beyond them reads the whole ring.

To always read the whole ring was rejected without a measurement: with a cache of 8 GiB it has over 64 MiB of descriptors for each volume, and most rings are unused.

**Not fixed.** A ring in which the replay finds neither a record nor a mark is read for 384 KiB, which reaches the next drive. A gap that covers all of that looks like an unused ring.

**Test.** `LongGapInARingIsDamage`.

**Cost.** The replay of an unused ring reads 384 KiB instead of 128 KiB. One of records that earlier firmware left with no mark reads the whole ring.
