# The journal of format level 4 is a stream of short stripes

Level 3 journals each group to one drive, and follows it with a commit mark: two syncs, and no redundancy. Level 4 must survive two failed
drives. Three copies of 90,000 writes/s would take 1.2 GB/s, which is all that the reference drives have. A cold restart must also find
8 GB of records in 0.4 s. [docs/store.md](../../docs/store.md#the-journal-stream) has the result.

All figures count commands and bytes in simulated time (`tests/unit/controller/store/journal_stream/cost_test.cpp`, with other options and rates).
One stream has 8 volumes, 4 MiB units and 10 + 2 columns, and each cell is 3,000 writes of 4 KiB. A command takes 20 to 500 us however
busy its drive is, so latencies leave out queueing. Summaries are included, and roots are not. Nothing here ran on a disk.

## Gathering and width

Each cell has kB per write, commands per write and the mean latency in ms, for arrivals with exponential gaps. The reference load is 7,500
writes/s on each of 12 streams, or 11,250 on each of 8.

| Interval; idle timeout; a command's cost | 500/s | 2,000/s | 7,500/s | 11,250/s | 90,000/s |
|---|---|---|---|---|---|
| No gathering; 6 KiB | 18.8; 4.56; 0.4 | 16.8; 4.07; 0.4 | 16.5; 4.01; 0.4 | 16.4; 3.97; 0.4 | 10.2; 1.72; 0.5 |
| 1 ms; 1 ms; 6 KiB | 18.0; 4.34; 0.5 | 12.4; 2.37; 0.8 | 7.6; 0.83; 0.9 | 7.0; 0.63; 0.9 | 5.3; 0.23; 0.9 |
| 2 ms; 1 ms; 6 KiB | 17.6; 4.16; 0.6 | 9.8; 1.51; 1.3 | 6.5; 0.51; 1.4 | 6.0; 0.39; 1.5 | 5.2; 0.12; 1.4 |
| 4 ms; 0.25 ms; 6 KiB | 18.3; 4.42; 0.4 | 12.8; 2.70; 0.7 | 7.9; 0.93; 1.1 | 6.1; 0.43; 1.7 | 5.0; 0.10; 1.7 |
| **4 ms; 1 ms; 6 KiB** | 17.1; 4.00; 0.8 | 8.2; 1.01; 2.1 | **5.7; 0.31; 2.4** | **5.4; 0.25; 2.4** | 5.0; 0.10; 1.7 |
| 4 ms; none; 6 KiB | 15.6; 3.42; 1.4 | 7.3; 0.74; 2.4 | 5.7; 0.31; 2.4 | 5.4; 0.25; 2.4 | 5.0; 0.10; 1.8 |
| 4 ms; 1 ms; 0 | 16.7; 4.07; 0.8 | 6.9; 1.42; 2.2 | 5.4; 0.39; 2.4 | 5.3; 0.27; 2.5 | 5.0; 0.10; 1.7 |
| 4 ms; 1 ms; 8 KiB | 24.6; 3.11; 0.8 | 10.3; 0.76; 2.1 | 6.3; 0.23; 2.4 | 5.9; 0.19; 2.4 | 5.0; 0.10; 1.8 |
| 4 ms; 1 ms; 24 KiB | 25.1; 3.08; 0.8 | 12.0; 0.64; 2.1 | 7.2; 0.19; 2.4 | 6.7; 0.14; 2.4 | 5.1; 0.10; 1.8 |

So the reference load takes 515 MB/s and 28,000 commands/s on 12 streams, and 489 MB/s and 22,500 on 8. Parity alone needs 442 MB/s.
The first guess for a command's cost, 8 KiB, gave 569 MB/s and 21,000 commands/s. That may be the better one on a disk that commands limit.

A single page is not written as three copies. With its header it takes two pages on each, so 2 + 2 fragments of one page are cheaper.

The first policy cost hosts with a few writes in flight two thirds of their rate, because each group waited for a write that could not come.
It now begins a group at the size at which the last two timed out. In writes/s, with 50 to 200 us between a completion and the next write:

| Writes in flight | 1 | 2 | 4 | 16 | 64 |
|---|---|---|---|---|---|
| No gathering | 2,018 | 3,933 | 7,670 | 27,670 | 101,186 |
| A fixed interval of 4 ms under load (8 KiB) | 2,185 | 712 | 1,110 | 3,991 | 15,407 |
| With the idle timeout (8 KiB) | 2,185 | 1,355 | 2,574 | 10,125 | 38,779 |
| **With the learned size** | 2,018 | 3,251 | 6,321 | 23,190 | 87,066 |

## The format

These options were compared by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Placement | Each column has its own end, and a group takes the shortest | Whole rows: a narrow group wastes up to 9 of 12 columns. Fixed columns for each width: three drives take every idle write |
| Summaries | Groups of the same stream, chained, with one pointer for each segment in the root | Pages of a stream with whole rows: 120 pointers for each segment, so 400 KB of root for 8 GB, and a second stream to collect |
| When to summarize | Every 8 MiB | When a segment closes: 16 partitions could scan 768 MiB |
| Evidence | Each listing states its volume's `commit_lsn` | A group's completion: a copy of an uncertain record would then claim that its predecessors were committed |
| The index | Always in memory, 32 bytes for each record | Built for each replay: copying forward and repairs would each need a scan |
| Copies | Their own open segment | The main one: beside 400 MB/s of new records they would be sparse again at once |
| A failed drive in the frontier | Groups skip its column | Discarding the frontier: the next commit would wait for a root |

Destage can adopt a page later without a new format. A fragment's position and a record's offset are explicit, the record's checksum is that of a
`BlockPointer`, and parity is bytewise. So a full-width group whose fragments have one offset and the columns' order is an ordinary row.

## Replay

A journal of 250,000 writes (1 GB, 29 segments) had a root section of 2.5 KB, and took 203 roots. Its replay read 24 MB in 1,243 commands, in 14 ms of
simulated time. With `JournalReplay` and the cache's index it took 186 ms of CPU on a busy 32-core VM. That suggests 0.25 s for 8 GB on six cores.

## What the tests found

Seeds with a root section of 25 entries filled it with admitted records, so that the copy that would have freed it had no segment. Admission now counts
pending records against the section, and its last two entries are for copies. Those seeds' takeovers must also proceed when the journal rejects their tail,
as `VolumeTakeover` does and the test's model at first did not.

Of 17 mutations, the first tests caught 15, among them the model's J1 to J3, an unchecked nonce, column or checksum, a group that counts with a failed
fragment, and a write before the root. Two needed new tests: reading only a record's newest copy, and letting a skipped column fall behind.
