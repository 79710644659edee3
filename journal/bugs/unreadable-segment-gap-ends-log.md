# An unreadable segment ended the log at a gap in the cache

Found by an independent model that tested the core. Both controllers were killed in a resync, and the joiner booted while a segment
and its index were unreadable. 1,280 acknowledged blocks read as older data.

## Cause

An unreadable segment counted as damage only above the cache's last record. A resync sends the newest records first, so the log ended at the gap below them.

## Fix

It counts at the first uncommitted LSN that the cache lacks.

A replay also takes the cache's last descriptor as evidence of what was committed. That covers the same gap where a segment or a ring
is destroyed and not unreadable. The gap alone is no evidence, because a replay that is killed while it loads a torn tail leaves one too.

## Tests

`UnreadableSegmentMayFillAGapInTheCache` and `CachedRecordAboveAGapShowsThatTheGapWasCommitted`.
