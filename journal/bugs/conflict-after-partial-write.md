# A partly done command got RESERVATION CONFLICT

## Symptom

Found by an independent model that tested the protocols. A WRITE SAME or UNMAP that another host's RESERVE interrupted
had changed blocks, and got RESERVATION CONFLICT.

## Cause

Such a command is a series of volume requests, and its status came from the last one alone. NVMe's deallocate had the
same fault.

## Fix

`CommandEffect` remembers the earlier steps. The command gets BUSY or Internal Path Error, and its retry gets the
conflict.

## Test

`PartlyDoneUnmapGetsNoReservationConflict` and `PartlyDoneDeallocateGetsNoReservationConflict`.
