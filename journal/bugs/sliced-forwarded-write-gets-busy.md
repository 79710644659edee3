# A forwarded iSCSI write got BUSY between its slices

A limit of [an earlier fix](iscsi-write-executes-twice.md), known from reading.

**Symptom.** A mirror session ended while the owner had started part of a large forwarded write. The host got BUSY, which some hosts retry only a few times.

**Cause.** The end of the session ends the request's deadline, so no further slice could start, and a partly done write must not be repeated inside the array.

**Fix.** A forwarded write whose outcome is tracked gets all its records at once. Continuing the slices without a deadline was rejected by reading:
they could follow the host's retry.

**Test.** `LargeWriteOutcome.ForwardedWriteSucceedsIfItsSessionEndsAfterItHasStarted`.

**Cost and limits.** A small write to the same volume can wait for one whole forwarded iSCSI write (not measured). BUSY remains if the owner fails when
only some of the records have reached its partner, and beside older firmware.
