# The reserve omitted metadata

Found by an independent model that tested the drives. Random writes to a sparse volume filled the file system, and the freed reserve did
not let the cache be destaged.

## Cause

The reserve had `cache_size` bytes, but a block can also allocate a block of the table and two of the map.

## Fix

The reserve grows to four times `cache_size` once that takes at most half of the available space. Demanding that size always was rejected:
a small file system would get no reserve, or lose most of its space to it.

A first version let writes resume as soon as the small reserve fitted. The freed space itself satisfied that, so new writes used it up.
They now wait until the released size fits again.

## Test

`SpaceReserve.GrowsToCoverThreeMetadataBlocksForEachDataBlock`.

## Cost

Three times `cache_size` of drive space. A file system that never has eight times `cache_size` free keeps the small reserve.
