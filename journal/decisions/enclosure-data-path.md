# The enclosure's data path and rate cap

The rejected options below were reasoned about, not built.

## Rate cap

Journal writes must see no delay below the cap, destage must get the rest, and a fence must never wait for either.

- Queueing writes needs a copy of their data, an overlap check for reads, and an abort path. Executing them at once and
  delaying the completions needs none of those. The cost is a burst of the clients' windows.
- A fixed share per reactor wastes the cap under skewed load, and one token bucket favours whichever connection polls
  first. Shared virtual clocks hand out start times in request order, which gives equal shares with no lock.

## Sector atomicity

Putting a shard's connections on one reactor would make sectors atomic only while controllers keep each volume on one
shard, and not against worker threads. Each drive file has striped range mutexes instead, held for one system call.
Without them, `DriveFile.KeepsSectorsAtomicBetweenThreads` sees torn sectors. They also let a shard's journal and
destage connections use different reactors.

The first version of that test, 5,000 writes on a busy machine, passed without the mutexes. It now runs until the reader
has seen 20,000 changes, or for a million writes.

## Coalescing

Adjacent writes are not merged into one `pwritev`. A message body is valid only during its callback, so merging would
copy every write, random ones included. A client can send up to 256 KiB as one command.

## Measurements

Two runs of a throwaway client on tmpfs, with one drive reactor, on a shared 2-core VM. Random 4 KiB commands at depth
128 over 288 MiB, with the enclosure's CPU time per command:

| Load average | Writes | Reads |
|---|---|---|
| 7 | 116,000/s, 3.5 us | 116,000/s, 4.2 us |
| 1 | 244,000/s, 3.8 us | 211,000/s, 4.5 us |

By extrapolation, 250,000 writes/s and 60,000 reads/s need 1.2 cores.

One foreground connection that offers 37% of the cap, and two background connections at depth 128, for 2 s:

| Load average | Cap | Foreground | Background | Foreground latency: median, p99 |
|---|---|---|---|---|
| 1 | 1 MB/s | 37.1% | 31.9%, 31.5% | 0.26, 2.4 ms |
| 1 | 100 MB/s | 37.0% | 31.8%, 31.4% | 0.13, 0.9 ms |
| 1 | 1 GB/s | 36.9% | 31.2%, 31.3% | 0.34, 7.8 ms |
| 7 | 1 MB/s | 37.1% | 31.9%, 31.5% | 0.17, 3.6 ms |
| 7 | 100 MB/s | 37.0% | 29.5%, 31.9% | 0.34, 9.1 ms |
| 7 | 1 GB/s | 19.8% | 7.0%, 6.9% | 494, 595 ms |

The last row is bound by CPU: uncapped, that run reached only 476 MB/s. The latency tails have not been profiled.
