# A failover aborted a COMPARE AND WRITE that had taken effect

## Symptom

Found in the project's own documents, whose caveat a model then reproduced. After the owner was killed, a forwarded
COMPARE AND WRITE got ABORTED COMMAND, and its retry miscompared against its own data.

## Cause

Only the reply told the forwarding controller the outcome, and the owner sends it after the commit.

## Fix

With mirror protocol 4, the owner sends `forward_start` with the LSNs before the records. After a takeover from that
session, the command succeeds if the new epoch has inherited those LSNs. Otherwise it has had no effect, and is executed
by the new owner. If the owner survives, the next session delivers the outcome.

## Test

`OwnerCrash`, `NextSessionDeliversTheResultsOfForwardedComparisons` and
`StartedCompareAndWriteOutlastsTheIsolationOfTheLastController`.

## Cost, alternatives and limits

Searching the log for the new data needs no protocol, but is wrong: of two hosts that send the same command, both would
succeed. `ForwardedCompareAndWriteLosesToAnIdenticalOne` checks that.

## Reservation commands

The stored state names the initiator and the action of its last change, and counts most changes. So the forwarding controller keeps the state
that it had when it sent the command, and compares it with the one that it takes over:

| State after the takeover | Result |
|---|---|
| Unchanged | The new owner executes the command |
| What the command makes of the earlier state | GOOD |
| The command would have counted, and the count shows no change or only another initiator's | The new owner executes it |
| Anything else: several changes at once | ABORTED COMMAND |

At first it compared only those two states, so any second change hid a command's effect. It now applies the table to each state that it is assigned.
While the session lasts, the owner starts a change only after the partner has applied the previous one, so the partner sees the changes one by one.
`ForwardedRegistrationSucceedsBesideOtherChanges` failed at 16 of its 24 steps before that.

This needs no message and no format. Two identical commands that one initiator has outstanding together can both get GOOD. `OwnerCrashInPreempt` tests it.

## A solo owner

It can commit a record that the partner never receives. But `forward_start` precedes every later record on the link. So a compare-and-write has had no
effect if the new epoch inherits no LSN above the last one received, or if its announced LSN is not inherited. `SoloOwnerCrash` tests it.

That left an owner that journals the record while `forward_start` still waits in its send queue, as behind the backlog of a resync. `AnnouncementGate` now keeps the record,
and so all later ones, out of the journal until a probe behind `forward_start` is answered, or the link closes. A partner that has no `forward_start` may still answer ABORTED
COMMAND, but after one failure the command has then had no effect, and its retry succeeds. `OwnerCrashInResync` tests it, and failed at 4 of its 10 steps before.
The cost is one round trip of the mirror link for the volume's commits, for each forwarded COMPARE AND WRITE during a resync.

Two options were rejected by reading. If the owner waits before it assigns the LSN and the link fails, the partner cannot tell whether the announced LSN went to this command
or to a later write. The command's identity in the journal record needs a format level, and is lost when a later write supersedes the record.

## A mirror cut

If the owner continues alone, neither a takeover nor a next session tells the outcome, so the command was aborted after 0.5 s. That needs a forwarding controller which
survives the cut, and so has no volume of its own, as after a forced drain.

Both controllers still reach the enclosure. `OutcomeRelay` now puts the queries into one heartbeat mailbox and the replies into the other. A reply without a status
means that the owner has yet to commit the command, which then waits for up to 20 s, as its retry would. Release 1.3.0 ignores the field, so this needs no protocol version.
Plain writes are not relayed: their retry is harmless, and a thousand of them would delay the commands that need it. All five tests of `RelayedOutcome` failed before.

Answering the host's retry from the owner's memory needs no message, but is wrong: the owner cannot tell a retry from a second, identical command whose predecessor's reply was delivered.

## An owner that loses the enclosure

Without batteries, every COMPARE AND WRITE that the owner started after that loss was aborted and took effect: the journal could not take its record, but the partner had it,
and inherited it. Nothing can tell an isolated owner the outcome. So in `journaled` it now mirrors the record of its own host's COMPARE AND WRITE only once the journal has it. A takeover from the
session uses only the partner's cache, so it voids the record, and the retry succeeds. That costs such a command, and the volume's writes behind it, one round trip of the mirror link.
`JournaledOutcome.CompareAndWriteHasNoEffectIfItsControllerHasLostTheEnclosure` failed before.

## What remains

- The mirror link fails, the owner commits the command alone, and dies before its next heartbeats (`KnownIssueOutcome.*` in `iscsi_sim_test`).
- The controller that has the command is isolated or fenced within the round trip that commits it, and its host has another path. One fault can do that. It is the same as a closed connection: the controller
  cannot learn the outcome, and holding the command would break the pause limit.
- The owner dies in a resync whose partner is not eligible yet. The owner's next boot finds the record in its cache, and knows nothing of the command.

The last two are known from reading.

## A closed connection

No fix is possible. A status belongs to its task, and the task to its session. At error recovery level 0, a closed connection ends the session, which is an
I_T nexus loss and aborts its tasks. A new session has no way to ask for the status of an earlier one's command. And the connection can close
after the target has committed the write and sent GOOD, so no behavior of the target makes "no status" mean "no effect". The same holds for an NVMe association.

The array guarantees what a host needs to find out: a later read sees the command's effect if it has one
(`ReadSeesACompareAndWriteWhoseConnectionClosedBeforeItsCommit`), and [none follows that read](ghost-command-after-read.md).
