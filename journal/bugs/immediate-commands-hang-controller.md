# Immediate commands were unlimited

## Symptom

Found by an independent model that tested the protocols. 26,000 immediate commands and 4,500 aborts cost seconds of CPU.

## Cause

The command window covers neither immediate commands nor resets, and each abort scans all tasks of its session.

## Fix

An immediate command gets TASK SET FULL beyond 512 tasks, and a reset is rejected beyond 1,024, so an abort scans at
most that many. A fencing command may also use the reserve of the command budget.

## Test

`ImmediateCommandsAreLimitedAndLeaveRoomForOthers`.
