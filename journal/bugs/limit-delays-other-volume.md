# A limited volume's in-capsule writes pause their connection (partly fixed)

Found by an independent model that tested the protocols.

**Symptom.** Beside 640 writes of 16 KiB to a volume that was limited to 40 IOPS, the same host's reads of another volume
waited for seconds.

**Cause.** An in-capsule write arrives with its data. Once 497 of them had used up the host's budget, its connections
stopped reading, and the reads were behind those writes in the socket.

**Fix.** Such writes have a budget of their own, of which one host may use 32 MiB: 1,986 writes of 16 KiB, divided among
the I/O cores. The longest read beside 640 writes then took 3 ms. A connection without such writes no longer pauses for them.

**Test.** `LimitedVolumeHoldsNoMemoryThatAnotherVolumeNeeds`.

**Still open.** Beyond that budget the connection pauses as before. The target must keep such a write, fail it or stop
reading. Keeping all of them could take 8 GiB for one host, and failing them gives I/O errors to hosts that retry only a few times.

Two more options were considered, and neither was built. Dropping the data and fetching it again with an R2T violates NVMe/TCP. Advertising no in-capsule data to a host with a
limited volume costs all its writes a round trip, and misses a limit that is set after it has connected.
