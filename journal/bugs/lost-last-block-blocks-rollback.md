# A short last block stayed lost

Found by an independent model that tested upgrades. The corrupt last block of a volume whose size is no multiple of 4 KiB stayed lost after
it was overwritten, so a rollback was refused.

## Cause

The sectors past the volume's end were merged from the corrupt block as lost, and no host can write them.

## Fix

A partial page covers those sectors with zeros, which is also what they must hold after a resize.

The first version wrote such a page with no intent entry. If the owner then died, older firmware, or any after a resize, merged the page
and reported it lost. An independent model that reviewed the fix saw that once beside older firmware. The short page now gets an intent.

## Test

`WriteOfAShortLastBlockEndsItsLoss` and `HasZerosAfterItsOldEndOnceTheVolumeGrows`.
