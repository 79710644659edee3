# Reads waited for three drives without a named cause

## Symptom

In the runbook's test, three drives were removed under a load of reads alone. The reads waited, and for 60 s the status had no `partition_waits`. The first guess, that the drives shared no segment, was wrong.

## Cause

The status reports a wait that has lasted for a second. A blocked read times out after 100 ms and is retried, which ended its wait each time. With many readers, or any blocked write, the waits overlapped.

## Fix

The cause of a read that has timed out counts for another 300 ms.

## Test

`ThirdFailure.ReadThatWaitsAloneHasANamedCause` in `sim_test`, and `test_third_failure_waits_for_a_drive_or_for_the_accepted_loss`.
