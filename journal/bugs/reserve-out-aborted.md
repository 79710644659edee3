# A RESERVE that had not run got ABORTED COMMAND

## Symptom

Found in the project's own documents, whose caveat a model then reproduced. Beside deep reads, or without the enclosure,
a repeated RESERVE got ABORTED COMMAND more often than Linux retries.

## Cause

`SharedAccess` returned `busy`, which means that the command may have run, when it could not confirm the epoch or a
comparison could not read its block. The confirmation also needed room in the drive queue, which bulk reads kept full.

## Fix

Those paths return `aborted`, so the front end holds the command. One confirmation for each volume passes the limit of
the drive queue.

## Test

`RepeatedReserveWaitsForTheEnclosure` and `RepeatedReservePassesReadsThatFillTheDriveQueue`.
