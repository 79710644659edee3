# A resumed activation reached level 3 on an old enclosure

Found by an independent model that tested upgrades.

## Symptom

An activation was paused at `raise-format`, the enclosure returned to release 1.2.0, and `resume` raised the level.

## Cause

Only `start_activation` checked the enclosure's protocol.

## Fix

The check is part of the conversion, which the command, the announcement and the final transaction each run. The activation waits,
and its status names the cause.

The check uses the protocol of the latest accepted connection. It would miss an enclosure that is replaced between the check and the
sending of that one transaction, with no failed connection attempt in between.

## Test

`ActivationTest.NeedsAnEnclosureWithProtocol2`, which was not run on the old code. The original reproduction passes on real processes.

## Cost

None.
