# The store's interfaces, and its stripes

## Problem

Format level 4 has six parts that were written at the same time: stripes, the segment table and root, the block map, the journal
stream, the partition, and its ownership. Level 3's modules each handle lost connections, fences and unflushed writes themselves,
which is where many of its bugs were. The interfaces had to keep those cases out of six more modules.

## Interfaces

| Question | Choice | Rejected |
|---|---|---|
| What a drive command can return | `ok` or `failed`. `EnclosureDrives` repeats a command after a lost connection, and ends none after a fence | `DriveStatus` with six values. Every coroutine would need a path for an unknown outcome |
| Durability | Every write is FUA | A flush covers a whole connection, so one failed drive would fail all streams |
| Cancellation | Destroying a task. Holds, pins and commands are objects with destructors | Draining: a handover would wait for a merge or a hung drive |
| What a root waits for | Nothing. Each part publishes its state, and a root takes what is published | A commit that calls each part in turn: a journal's new frontier would wait for a flush of the map |
| Who frees a segment | Only a caller that has asked its owner what is live | Exact counters: a crash between a write and its publication would leak or free live pages |
| The segment table's memory | Resident, with units that grow to 16 MiB so that an array has at most 2^21 segments | A second page cache, and a third serial read for each cold host read. The cost model gives a write amplification of 2.88 for segments of 40 and of 160 MiB |

A cancelled write can still be in the background connection's socket when a journal group for the same, reused unit is sent on the
foreground one. So `EnclosureDrives` delays an overlapping command until the cancelled one has ended.

## Stripes

CPU time for one 4 KiB page, as the minimum and the median of 41 passes over a 2.5 MiB stripe, on a busy 32-core AMD EPYC VM:

| Step | Option | ns | Verdict |
|---|---|---|---|
| Checksum | ISA-L's CRC-64 | 307; 322 | Chosen: it is already linked |
| | XXH3 of Debian's library | 244; 262 | It saves 4% of the three steps, for another library in the firmware |
| Parity | `ec_encode_data` | 245; 387 | Chosen: reconstruction uses the same function |
| | `pq_gen` | 305; 337 | No clear gain, and it needs aligned buffers |
| AES-256-XTS | One data unit for each page | 791; 969 | Chosen |
| | One for each sector | 1,550; 1,557 | A sector of a page could be decrypted alone, but the checksum needs the whole page anyway |

**The checksum was a wrong choice, and is now XXH3.** The row above measured the library's SSE2 function. Its dispatching one uses AVX2, and on a busier VM took 151 ns against 494 for the CRC-64.
A journaled write also pays for it 2.2 times. In the same run, libgcrypt's XTS, which uses VAES, took 619 ns against OpenSSL's 1,056. It writes the same ciphertext, so that choice remains open.

So a destaged page cost about 1.7 us before any copy, and over half of that is OpenSSL 3.0's cipher.

Each stripe has its own summary, so no segment depends on its writer's end. That is 3 of 640 pages. With one pointer to the preceding
summary page, a segment of 160 MiB would need 192 serial reads, and one lost page would hide all earlier ones. With eight it needs 25.

A page's address names its column and its offset, not its position in a stripe. Parity is computed across one row, so a read
reconstructs a page without knowing where its stripe began.

## What went wrong

- The first fuzz target for summary pages mutated random bytes of the header, and 386 of 400 inputs stayed valid. It now mutates each field.
- The interfaces had a stream kind for the journal's summaries. The journal stores them as groups of its own stream instead.
