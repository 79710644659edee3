# A stop during a boot did not save the cache

Found by an independent model that tested the package.

## Symptom

A controller restarted while the enclosure was down, and was stopped in order. Its cache stayed in shared memory, and the reboot
lost it. The `sync-cache` of package 1.3.0 would have saved it, but an upgraded controller may still have package 1.2.0.

## Cause

`run_controller` closed only a cache that the boot had opened, which needs the enclosure.

## Fix

`close_unused_cache` waits for any move in progress, opens the cache and saves it. It leaves one that may have lost pages, since a
sync would hide that. A boot that fails before it uses its cache does the same, because the service's stop is likely to arrive
during the supervisor's backoff, when no firmware runs.

A stop during the backoff after a crash, or after an error in the node's own configuration, still depends on `sync-cache`.

## Test

`test_stop_saves_the_live_cache_of_a_controller_that_waits_for_the_enclosure` fails on the old programs and passes.

## Cost

Such a stop, and a failed boot, take as long as the save.
