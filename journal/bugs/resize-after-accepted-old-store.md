# A repeated resize after an accepted old store

## Symptom

Suspected by an independent model that read `accept_old_files`, and then reproduced. A volume grew from 32 to 128 MiB and was written.
A store from before that resize was accepted, and the resize was repeated. Until it was written, the new range had the forgotten data at 32 MiB
and a media error at 100 MiB, instead of zeros.

## Cause

The allocation map keeps its states beyond the old size. The enclosure zeroes the extents that the store has forgotten, but not the map or the rest of
the last extent. Nothing clears that range when a volume grows.

## Fix

`--accept-data-loss` clears that range itself (`forgotten_ranges.cpp`). It changes only the map nodes on the path to the last page, so it never needs a
forgotten extent. It then excludes the tail of a short last page from its checksum, and deallocates the rest of the extents. For that, the stored forms
of nodes and entries moved to `common/format`.

The first design had an owner do it. That needs a stored flag, and each resize would have to wait for it.

## Test

`test_repeated_resize_after_an_accepted_old_store_adds_zeros`. No test has a short last page.

## A lead that needed no change

The command advances the generation by only 1. By reading, only running controllers and cache files keep a generation, and the procedure stops the former and
blanks the latter. At file version 1, a larger step would make them accept the old store, which they now refuse.
