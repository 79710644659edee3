# False lost blocks refused a rollback

Found by an independent model that tested upgrades. A drive failed for 6 s while the scrub built checksums, and `blocks_lost` never ended.

## Cause

The scrub [took unreadable pages for lost](drive-outage-reports-lost-blocks.md). Its next pass marked them `zero` as a hole, and kept the report.

## Fix

The report is no longer made, and `mark_hole_as_zero` removes any that it covers.

## Test

`ScrubReportsNoLossInAnOutage`.
