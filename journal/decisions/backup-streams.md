# Backups and copies are ordinary volume requests, and the client holds the stream

GET LBA STATUS, `snapshot diff`, export, import and EXTENDED COPY all move or list a volume's blocks outside a host's plain reads. Each had to work through
either controller, survive a takeover, and leave small requests alone. Only the last section was timed, and no alternative was built.

## Reading a snapshot

| Option | Result |
|---|---|
| Export a hidden read-only clone | It needs an NSID, a transaction and a lease for every export, and gives no list of changes |
| A call from the control reactor into the owner's partition | Only the owner can answer, it bypasses admission, and the data passes the real-time reactor |
| **Two new `IoOperation`s** | Admission, forwarding, retries and safety rule 5 apply unchanged. `IoRequest` grew by 8 bytes |

The range query is a synchronous search that starts again once its pages are cached. So it sees the cache and the map in one callback, and needs no rule for destage
in between. The cache's index is a hash table, so a step walks a log of up to 1,024 records, or else probes 4,096 pages. That is why a busy volume answers 16 MiB at a time.

## The stream's state

One long HTTP response would end with its controller, and one TLS connection uses one core. So the client divides the work into requests of 8 MiB, and builds the
stream's digest itself. The cost is a TLS handshake for each request, and a second scan of the map.

An import's hidden volume is an entry among the deleted volumes. That list was already hidden from hosts, served below the catalog, and erased on expiry. A whole stream
into an existing volume discards its gaps one by one. One discard of everything at the start would be shorter, but a delayed copy of that request could erase later data.

## Write protection

The plan was a new `IoStatus` from the owner. It proved unnecessary: a front end refuses by its catalog, as for an unmapped volume, and the change revokes older commands.

## RESERVE

SPC gives a RESERVE to one I_T nexus, and ends it with that nexus. Every controller failure would then end it silently, while its host continued on another path. So it belongs to
the host, and only the end of a session on a running controller releases it. The cost is a reservation that needs a reset if its host and its controller fail together.

## What the tests found

- An owner created its reservation checks only for a persistent reservation, so a RESERVE was not enforced after a takeover.
- libiscsi expects the release before the logout's response. Releasing afterwards also aborted the next RESERVE.
- Writes to a cancelled import were retried until their deadline, which delayed the command's error by 12 s.
- libiscsi's `GetLBAStatus.UnmapSingle` wants an unaligned request rounded up. QEMU needs the opposite, so that test stays failing with 512-byte blocks.

## Rates

The target is 1 GB/s, and **it is not shown**. The only runs were on a 32-core VM at a load average of 55 to 70, so they mostly measure waits for a CPU. The lab had
`--volumes 2 --volume-size 2GiB --cache-size 512MiB --cores 2 --drive-write-rate 0 --shared-cpus`, with its drives in memory.

| | Rate | CPU seconds for each GB: the command; both controllers and the enclosure |
|---|---|---|
| Export of 2 GiB, five runs | 396 to 447 MB/s | 1.7; 3.3 to 3.6 |
| Import of 2 GiB, two runs | 277 and 283 MB/s | 2.2; 7.1 |
| An increment of 27 MiB in random 4 KiB blocks: export; import | 0.2 s; 0.5 s | |
| An export whose owner is paused | One stall of 14 s, the request's timeout | |
| EXTENDED COPY between owners, with 1 and 4 commands at once | 173 and 281 MB/s | |
| A host's 4 KiB writes beside those copies: p99, from 3.3 ms alone | 8 and 12 ms | |

The profiles of an export were flat: copies, TLS, the checksum and the handshakes. One copy command reads and writes in turn, so it cannot exceed about half the rate of either.
