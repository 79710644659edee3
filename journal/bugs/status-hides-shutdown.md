# The status hid an unfinished shutdown

## Symptom

Found by an independent model that tested the operator's tools. After an interrupted `dyad shutdown`, all I/O waited while the status was `redundant`.

## Cause

The state came only from the volumes' modes and the enclosure's reachability.

## Fix

In a shutdown, the array and its volumes are `offline` and not served, and the cause names both remedies.

The command also took a 503 for a controller's exit. It now waits until no controller answers; that was found by reading, and has no test. It does not
wait for the save of the last cache, because the drives then hold all data.

## Test

`AnUnfinishedShutdownMakesTheArrayOffline` in health_test.cpp.
