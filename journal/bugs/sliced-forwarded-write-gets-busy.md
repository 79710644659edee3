# A forwarded iSCSI write got BUSY between its slices

A limit of [an earlier fix](iscsi-write-executes-twice.md), known from reading.

**Symptom.** A mirror session ended while the owner had started part of a large forwarded write. The host got BUSY, which some hosts retry only a few times.

**Cause.** The end of the session ends the request's deadline, so no further slice could start, and a partly done write must not be repeated inside the array.

**Fix.** A forwarded write whose outcome is tracked gets all its records at once. Continuing the slices without a deadline was rejected by reading:
they could follow the host's retry.

**Test.** `LargeWriteOutcome.ForwardedWriteSucceedsIfItsSessionEndsAfterItHasStarted`.

**Cost and limits.** A small write to the same volume can wait for one whole forwarded iSCSI write (not measured).

## An owner that fails while it mirrors the records

The new owner inherits only the first records, and the command got BUSY. Repeating the whole write is wrong, since another host can write to those pages first (safety rule 16).

`forward_start` names the LSNs, and each record is one page. So the forwarder knows which prefix is inherited, and the front end submits only the rest. The other records were never committed,
and so never read. The new owner starts nothing before it has committed the prefix. If it refuses the rest, the command gets BUSY, as any partly done one does.

`LargeWriteOutcome.ForwardedWriteContinuesIfItsOwnerFailsWhileMirroringIt` was an expected failure before.
