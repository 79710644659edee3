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

## Coalescing

Adjacent writes are not merged into one `pwritev`. A message body is valid only during its callback, so merging would
copy every write, random ones included. A client can send up to 256 KiB as one command.

## Measurements

One run of a throwaway client on tmpfs, with one drive reactor, on a 2-core VM at a load average of 7.

Random 4 KiB commands at depth 128 over 288 MiB cost the enclosure 3.5 us of CPU per write and 4.2 us per read. By
extrapolation, 250,000 writes/s and 60,000 reads/s need 1.1 cores.

With one foreground connection offering 37% of the cap, and two background connections at depth 128, for 2 s:

| Cap | Foreground | Background | Total |
|---|---|---|---|
| 1 MB/s | 37.1% | 31.9%, 31.5% | 100.5% |
| 100 MB/s | 37.0% | 29.5%, 31.9% | 98.4% |
| 1 GB/s | 19.8% | 7.0%, 6.9% | 33.7% |

The last row does not test the cap: uncapped, the same loaded machine reached only 116,000 writes/s, or 476 MB/s. The
unit tests check 1 GB/s and 5 GB/s in virtual time.
