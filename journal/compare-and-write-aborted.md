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

The outcome stays unknown if the host's own connection closes, if an owner that ran solo dies before `forward_start`
arrives, and for a PERSISTENT RESERVE OUT whose owner dies. Those need the command's identity in the stored record or
state, and so a format level.
