# A preempt starved behind slow commits

## Symptom

Found by an independent model that tested the protocols. A fence was incomplete after 25 s, while its victim kept
writing.

## Cause

New writes were held only while the command was queued. It expired after 150 ms, and more writes started before its
retry arrived.

## Fix

Writes stay held for 150 ms after a change last waited, so its retry finds no new ones.

## Test

`PreemptWaitsOnlyForTheSlowWritesThatHaveStarted`.

## Cost, alternatives and limits

If the host never retries, writes wait 150 ms longer. Not expiring the command was rejected: a host with a 250 ms I/O
timeout would reset its path.
