# An outage of two drives truncated a replay

An independent model that checked a record of host requests suspected it from the code, and the simulator confirmed it: an acknowledged
block read as zeros. It was not reproduced with real processes.

## Cause

After a failed index write, a record's commit mark goes to another segment. If the replay could read neither the record's group nor that
mark, each segment alone looked harmless, and the log ended before the record.

## Fix

`PoolScanner` records the drives on which reads of groups and of indexes fail. If they include a group drive and a different index drive,
the replay treats the log's end as damaged. Cost: a volume that depends on that replay stays offline until one of the drives returns.

## Test

`JournalTailOfPool.RecordSurvivesAnOutageOfItsGroupDriveAndItsCommitMarkDrive` fails without the fix.
