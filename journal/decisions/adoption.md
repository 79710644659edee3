# Adoption of journaled pages

Without a partner or a battery, level 4 wrote each block twice: to the journal, and by destage. 150,000 uniform writes/s are 614 MB/s, so at 2.5 bytes per byte they needed
1,540 MB/s of drives that have 1,200. [docs/store.md](../../docs/store.md#adoption) has the result: destage maps large, cold writes where the journal has them.

## The format

These options were compared by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Making a group a stripe | One row for the fragments' headers, which also takes the listing and the partial pages. The scan, the replay and the fragment format do not change | One listing page that validates the whole group: 9 pages fewer, but a second scanner. Reading unaligned pages: a second path for reads, the collector, the rebuild and the scrub |
| The keys | An ordinary summary page in each aligned group | One at the first adoption: a further write and root, into a segment that may be closed or degraded. The listings: they have no family or version |
| Segments | Aligned and packed groups share them, and rows that no summary lists are ignored | A second open segment: a second frontier, and groups must count in order anyway |
| Keeping the segment | A flag in the journal's section, published before the map | The live count: it is 0 until a flush, and only chooses victims. Converting every segment with an aligned group: the collector would check those that nobody adopted |
| When to adopt | When destage reaches the record, as before | At the commit: the cache would be nearly empty, so every write would look cold, and hot reads would miss |
| When to align | Whenever the writes are large and cold | Only once destage is starved: by then half the cache cannot be adopted. By calculation, rewriting it takes 12 s, in which the cache overflows |

## The policy

`DYAD_COST_SCALE=8 build/test/partition_store_test --gtest_filter='AdoptionCost.*'` gives the first three rows, and the others are the same program with other parameters. It runs one journaled
partition in simulated time, with no bandwidth limit: 12,500 pages/s, segments of 2.5 MiB, 50% of the usable capacity, and a tenth of the map cached. Each is one seed, in the steady state, so the collector runs.
Cells have the pages written, the pages read and all commands, for each page that hosts wrote.

| Load | Rewriting | Always adopting | **Default** |
|---|---|---|---|
| Uniform | 2.78; 0.5; 0.43 | 2.15; 1.8; 0.59 | **2.15; 1.8; 0.59** |
| Bulk, 256 KiB | 2.83; 0.4; 0.40 | 1.96; 0.8; 0.48 | **1.96; 0.8; 0.48** |
| Zipf 0.99, of which 41% is destaged | 2.00; 0.3; 0.33 | 2.22; 1.7; 0.59 | **2.02; 0.6; 0.39** |
| Half bulk and half Zipf | 2.40; 0.5; 0.40 | 2.12; 1.5; 0.61 | **2.12; 1.4; 0.60** |
| Uniform, 5,000/s: groups of 20 | 2.82; 0.6; 0.66 | 3.28; 2.6; 1.15 | **2.77; 0.6; 0.65** |
| Uniform, 2,500/s | 3.18; 0.6; 0.83 | 5.21; 3.3; 2.10 | **3.20; 0.6; 0.83** |
| Uniform, 65% full | 2.89; -; 0.45 | 2.50; -; 0.76 | **2.50; -; 0.76** |
| Uniform, 75% full | 3.17; -; 0.51 | 2.88; -; 0.92 | **2.90; -; 0.90** |
| Uniform, 90% full | 3.63; 2.1; 0.61 | 3.70; 4.3; 1.23 | **3.65; -; 0.61** |

**Adoption trades writes for reads.** An adopted segment begins at about 72% live, where a destaged one has 99%, so the collector later reads and moves more. The default's extra reads under Zipf
are probably those of segments from the uniform warm-up.

- **Cold share.** The first guess was 70%. The mixed load then adopted 29% of its pages and wrote 2.29, and with 60% it adopts 68% and writes 2.12.
- **Density.** Small aligned groups cost more than they save, as the two slow rows show.
- **Fill.** The first rule divided the live pages by all of the partition's space. The reserve for a takeover then made a pool at 90% look half empty, and it adopted.
- **Gathering for 8 ms instead of 4** gives 1.81; 1.3; 0.40 in the first row, and adds about 2 ms to each write. So groups wait for 96 cold records only while destage is starved. That rule's gain was not measured by itself.

## In the simulator

The scenario of `tests/sim/scenarios/adoption_test.cpp` is a sixth of the array: one shard, 25,000 pages/s, and drives of 200 MB/s. It has a cache of 32 MiB, and these runs last 5 s, so nothing is collected.
Cells have the bytes written per host byte, the commands per page, and the longest wait in ms. The hot load is uniform over 20 MiB, since that scenario has no Zipf.

| | Solo: rewriting | Adoption | No battery: rewriting | Adoption |
|---|---|---|---|---|
| Uniform | 2.48; 0.21; 1,303 | 1.66; 0.29; 7 | 2.52; 0.23; 1,215 | 1.66; 0.29; 6 |
| Bulk, 128 KiB | 2.60; 0.28; 1,476 | 1.87; 0.39; 25 | 2.59; 0.33; 1,333 | 1.93; 0.41; 90 |
| Hot | 1.90; 0.26; 6 | 1.92; 0.26; 6 | 1.91; 0.26; 6 | 1.91; 0.26; 6 |

Rewriting carried 76% of the first two loads. With a sixth of the full cache and volumes, solo adoption carried the uniform load for 60 s at 170 MB/s, and the longest wait was 15 ms.
The limit is 1.2 bytes per byte, for parity. Groups of 50 records add 0.35 for the header row, the summary and the padding, and the map adds 0.08.

## On real processes

```sh
dyad lab benchmark --format-level 4 --scale 1 --cycles 1 --events crash --uniform-writes --no-fill --solo-duration 60s
```

With `--scale 0.167 --cores 1`, which keeps each partition's rate, it carried the load at 1.60 bytes per byte, of which destage wrote 0.03. The longest wait was 288 ms, on a 32-core VM whose tasks waited for a CPU 44% of the time.

**At full size, the target of 100 ms was missed.** One run of 947b47c on an idle 32-core VM completed 139,300 writes/s, and the longest wait was 9.3 s. It lost nothing. It wrote 1.58 bytes per byte, which is 900 MB/s, so the cap
was not the limit, and destage wrote 0.07. The backlog grew from the first second: to 4.9 s after 9 s, and 8.0 s after 18 s. It hardly changed after that, and hosts completed 201,600 writes/s once the partner had returned.

The cause is not established. The enclosure used 5.3 cores in the kernel, and its busiest thread 92% of one. This was the VM's first run, and its memory was not prefaulted, so the drive files may have waited for new pages.
The two later runs on that VM wrote over 1,000 MB/s with under 4 cores in the enclosure's kernel. [Shorter runs with and without touched memory](../measurements/takeover-at-level-4.md#uniform-writes-solo) support that.

## Mutations

Each of these fails `partition_store_test`: freeing a segment with adopted pages; not publishing its flag; not giving the table its rows; adopting from a group that a scan found; adopting a page that the cache had corrupted;
and restoring the header row as if it were a stripe. Dropping the batch's `SegmentHold` fails no test: it matters only if the journal copies the record forward while the batch is in flight.
