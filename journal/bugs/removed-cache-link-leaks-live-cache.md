# A live cache stayed in memory after its link was removed

## Symptom

Found by an independent model. After the removal of the link, the controller saved its cache and restarted. The old live cache kept its
memory, and the data of volumes that were deleted later.

## Cause

Only the link named the live cache, so nothing could remove it.

## Fix

The medium remembers the live path, restores the link, and then makes an ordinary save. If that save fails, the next boot still finds the cache.

## Test

`IsSavedAndRemovedAfterTheLossOfItsLinkOrDirectory` in mapped_cache_medium_test.cpp.
