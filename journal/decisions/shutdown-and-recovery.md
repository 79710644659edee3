# Shutdown, and recovery with data loss

## Shutdown

The first idea was to wait for `dirty_bytes = 0` and stop both controllers. That leaves every recovery record `mirrored`, so
by safety rule 6 the volumes still need one of the two cache files, although both are empty. A machine room move that loses
them would look like data loss.

A new mode in the recovery record would have needed a format level. Instead b stops first, and a's ordinary takeover stores `solo`
with nothing above the checkpoint. Host I/O is stopped by the code that serves isolation, and idle volumes destage by themselves,
so the data path has no new state.

The shutdown names boot IDs instead of setting a flag. With a flag, an array that is powered on again would refuse I/O until
someone cleared it.

## Reboots

A controller syncs its cache on SIGTERM. But when both machines reboot, one may be between boots or waiting for the enclosure at that
moment, with an unsynced file that no process has open. The unit's `ExecStopPost` therefore syncs the file from outside.

The final sync runs on its own thread, because the main thread must keep reporting to the supervisor's watchdog. A sync of more than
900 ms otherwise counts as a hang: the supervisor boots the controller again, which cancels a shutdown. A lab's battery-backed cache
is never synced, so the test turns that setting off and delays `fsync` with a preloaded library.

## Recovery

Discarding the journal would not give a consistent image: destage skips superseded records, and solo writes go straight to their
home extents. So a recovery keeps all that exists, by listing the new cache in the recovery record and running the usual takeover.

Continuing a mirrored volume at `checkpoint_lsn + 1` would be wrong. A lost cache that reappears holds committed records with those
LSNs, and a rejoin discards only uncommitted ones. The new log starts 2^48 above the checkpoint, so its first checkpoint releases them.
With a gap of 1, the test of that case fails: the array never becomes redundant again.
