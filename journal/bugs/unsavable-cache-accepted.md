# A battery was trusted for a cache that could not be saved

## Symptom

Found by an independent model that tested the package. With batteries and no room on the caches' disk, the array was `redundant`, and an
orderly reboot of both controllers lost acknowledged writes.

## Cause

A failed reservation was only logged, and the coordinator took `has_battery` from the configuration file. The same held with no room in
`/dev/shm`, and the removal of the reserve file or of the whole directory went unnoticed.

## Fix

`CacheMedium::can_use_battery` is false while the save has no space or no directory, or the cache found no room in `/dev/shm`. The controller
then reports no battery, so volumes become `journaled`. The watcher repeats the reservation each second, and recreates a removed directory.
Writes have the journal's latency meanwhile.

## Test

`UsesTheBatteryOnlyWithSpaceForTheSave` and `IsSavedAndRemovedAfterTheLossOfItsLinkOrDirectory` in mapped_cache_medium_test.cpp, and
`test_writes_are_journaled_while_a_cache_cannot_be_saved`. A full `/dev/shm` was checked once on real processes, and has no test.

## Rejected options and limits

Refusing to boot would turn a full disk into an outage, and could never end where a quarantined cache takes the space until the array is redundant.
