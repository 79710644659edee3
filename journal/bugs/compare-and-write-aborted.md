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
| Anything else: several changes during the command | ABORTED COMMAND |

This needs no message and no format. Two identical commands that one initiator has outstanding together can both get GOOD. `OwnerCrashInPreempt` tests it.

## A solo owner

It can commit a record that the partner never receives. But `forward_start` precedes every later record on the link. So a compare-and-write has had no
effect if the new epoch inherits no LSN above the last one received, or if its announced LSN is not inherited. `SoloOwnerCrash` tests it.

If the owner has committed further records, and dies before any message about them arrives, the outcome stays unknown (`KnownIssueOutcome.*` in `iscsi_sim_test`).
Making the owner wait for an acknowledgement of `forward_start` does not help: if the link fails then, the partner cannot tell whether the announced LSN went to this
command or to a later write. It needs the command's identity in the journal record, and so a format level.

## A forced drain and a mirror cut

An independent model saw ABORTED COMMAND for a forwarded COMPARE AND WRITE after a forced drain and one mirror cut. No fix was tried, and no test shows it.
The likely cause is that a forwarded command waits [only 0.5 s](../../docs/iscsi.md) for its outcome if its host can reach an owner that continues alone.

## A closed connection

No fix is possible. A status belongs to its task, and the task to its session. At error recovery level 0, a closed connection ends the session, which is an
I_T nexus loss and aborts its tasks. A new session has no way to ask for the status of an earlier one's command. And the connection can close
after the target has committed the write and sent GOOD, so no behavior of the target makes "no status" mean "no effect". The same holds for an NVMe association.

The array guarantees what a host needs to find out: a later read sees the command's effect if it has one
(`ReadSeesACompareAndWriteWhoseConnectionClosedBeforeItsCommit`), and [none follows that read](ghost-command-after-read.md).
