# Writes behind paused input outlived a preempt

## Symptom

Found by an independent model that tested the protocols. A fenced host's in-capsule writes took effect after Preempt and
Abort and a release.

## Cause

A command took its access generation when it was parsed. Behind paused input, that was after the preempt. On both
protocols, so did a command whose header had been read while its immediate data was late.

## Fix

`ArrivalTracker` keeps the generation of unconsumed input. After a pause, it also gives the pause's generation to the
commands that waited in the socket, until a read ends with a whole PDU or none follows. A host has at most 256 commands
outstanding, so under lasting backpressure the generation lags by at most that many commands.

## Test

`CommandsBehindPausedInputKeepTheGenerationOfTheirArrival` and
`CommandWithLateCapsuleDataKeepsTheGenerationOfItsHeader`.

## Cost, alternatives and limits

A command that a revoked host sends just after the pause can need one more retry. Keeping the old generation for a fixed
time was rejected: it would use up the five retries of a host without multipath after a reset.
