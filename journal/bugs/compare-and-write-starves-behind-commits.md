# A comparison starved behind slow commits

## Symptom

Found by an independent model that tested the clients. With commits of over 150 ms, a COMPARE AND WRITE of a cached
block was incomplete after 15 s.

## Cause

The comparison waited until the whole log was committed. Its request expired first, and more writes started before its
retry.

## Fix

The comparator locks the range across retries, and waits only for the end of the log at its first attempt. Writes to
other ranges keep its snapshot.

## Test

`CompareAndWriteWaitsOnlyForTheSlowWritesThatHaveStarted`.

## Cost, alternatives and limits

If the host never retries, the lock lasts 150 ms longer.
