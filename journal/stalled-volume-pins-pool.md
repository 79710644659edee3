# An offline or stalled volume keeps its journal segments

The project's documents have this as a limit. It is open, and has no test.

A segment is freed only when all its records are dead, and a volume that cannot destage has live records in each segment that it wrote to. It gets no more than a sixth of the pool afterwards.

The fix would copy its live records to a new segment. The cache cannot supply them: it has freed the superseded ones, whose absence a replay takes for damage, and an offline
volume has none. So the pool would have to read its own segments, and keep one in reserve for the copies. That was not attempted.
