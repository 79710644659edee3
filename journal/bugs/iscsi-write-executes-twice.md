# An iSCSI write took effect twice

## Symptom

Found by independent models that tested the protocols and the record of clients' requests. After a mirror cut, the array
repeated a forwarded write, which undid other hosts' acknowledged writes.

## Cause

`Nexus::handle_transient_failure` took a write for idempotent, and resubmitted it after `busy`. It is not idempotent if
another host writes between the two executions. A write-through that a drive had failed had the same fault: it returned
to the queue to become a record, and a write of another class could overtake it.

## Fix

`CommandEffect` decides for both protocols whether a request may be resubmitted (safety rule 16). A failed write-through
that is overtaken gets `busy`.

That alone would give BUSY to every forwarded write in flight when a session ends, which a planned drain causes too. So
mirror protocol 4 recovers the outcome. The owner keeps the result of each tracked request and answers `forward_query`
in a later session. For a takeover, see compare-and-write-aborted.md. An isolated owner keeps the started writes of a
host with no other path, and completes them when they commit.

## Test

`ForwardedWriteWhoseReplyIsLostTakesEffectOnce`, `WriteIsNotRepeatedOnceItsOwnerHasForgottenIt` and
`InterruptsOnlyThePartlyWrittenRequestsThatAWriteOvertakes`.

## Cost, alternatives and limits

Each forwarded request is 8 bytes longer, and a tracked write has one more message. An interrupted one waits up to 0.5 s
if its host has another path, and up to 20 s otherwise. ABORT TASK waits with it, so it is no longer answered while the
owner of a mirrored volume may still start the write.

Answering BUSY at once needs no protocol, but was rejected by reading
`test_drain_fails_no_write_of_a_session_without_alua`, which allows none. BUSY remains for an interrupted write-through,
and beside firmware without protocol 4.

Release 1.2.0 answers `busy` for a write that only expired in its queue. For a mirrored volume that is its only cause,
so the forwarder reads it as `aborted`, and the write is still held.
