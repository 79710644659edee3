# A log cursor's count underflowed

## Symptom

Found by the simulator: one of 1,200 seeds with mixed traffic failed the invariant that a cursor's `preceding_count` is at most
the number of records.

## Cause

From reading the code: a resync inserts records before the cache scrubber's cursor, which did not count them, but subtracted
each when it was freed.

## Fix

`VolumeLog::link_record` counts the record in each cursor that follows it.

## Test

`LogCursor.CountsARecordThatIsInsertedBeforeIt`.
