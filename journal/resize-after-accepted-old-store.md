# A repeated resize after an accepted old store (open)

## Symptom

Suspected by an independent model that read `accept_old_files`, and then reproduced. A volume grew from 32 to 128 MiB and was written.
A store from before that resize was accepted, and the resize was repeated. Until it was written, the new range had the forgotten data at 32 MiB
and a media error at 100 MiB, instead of zeros.

## Cause

The allocation map keeps its states beyond the old size. The enclosure zeroes the extents that the store has forgotten, but not the map or the rest of
the last extent. Nothing clears that range when a volume grows.

## Design, not implemented

An owner would store `zero` from the volume's end on, and deallocate the rest of its last extent, before its recovery completes. The update must not
visit map nodes that lay in forgotten metadata extents, and a resize must wait for it.
