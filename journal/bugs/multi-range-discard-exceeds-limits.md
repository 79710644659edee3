# A discard of many ranges outlasted its timeout

## Symptom

Found by an independent model that tested the clients. With commits of 34 ms, a Dataset Management command with the
advertised 16 ranges never met a 250 ms I/O timeout, and an UNMAP with 256 descriptors took 8 s.

## Cause

Each range was one volume request, and waited for its commit before the next started.

## Fix

`DiscardBatch` submits 16 ranges together, for both protocols, and resubmits only those that were not executed.

## Test

`DeallocateOfTheAdvertisedRangeCountTakesOneCommit`, `HeldDeallocateRepeatsOnlyTheRangesThatWereNotExecuted` and
`DescriptorsOfAnUnmapShareCommits`.

## Cost, alternatives and limits

A command with several ranges takes a scratch buffer for 16 requests. One with 256 ranges takes 16 commits.

The first attempt only advertised one range for each NVMe command. That left UNMAP slow, and a review recalled that older
Linux kernels fail merged discards with that limit.
