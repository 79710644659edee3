# A discard of many ranges outlasted its timeout

## Symptom

Found by an independent model that tested the clients. With commits of 34 ms, a Dataset Management command with the
advertised 16 ranges never met a 250 ms I/O timeout, and an UNMAP with 256 descriptors took 8 s.

## Cause

Each range is one volume request, and waits for its commit before the next starts.

## Fix

Identify advertises two ranges for each command. Linux takes that as its `max_discard_segments`, and its commands then
commit together.

## Test

`DeallocateOfTheAdvertisedRangeCountTakesTwoCommits`.

## Cost, alternatives and limits

A command that has more ranges, and every UNMAP, still takes one commit for each. Submitting them together needs several
volume requests for one command in both front ends, which is not built.

The first attempt advertised one range. A review by reading found that older Linux kernels then fail merged discards.
