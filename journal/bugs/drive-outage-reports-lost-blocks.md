# A drive outage reported lost blocks

Found by an independent model that tested the drives. After an outage of 3 s, `blocks_lost` named readable blocks.

## Cause

`HomePages` gave an unreadable page the verdict "all sectors lost", which the scrub reported and stored as `damaged`.

## Fix

An unreadable page has no verdict. The scrub reports it only once it [is found bad](drive-outage-erases-checksums.md), and changes no state.

## Test

`ScrubReportsNoLossInAnOutage` and `ScrubReportsABadBlockUntilItIsWritten`.
