# A write that had taken effect got ILLEGAL REQUEST

## Symptom

Found by an independent model that tested the record of clients' requests. Writes that waited for their commit during
`host unmap` changed their blocks and got LOGICAL UNIT NOT SUPPORTED.

## Cause

The owner returned `busy`, the nexus resubmitted the write, and `Nexus::submit_task` refused it for its missing LUN.

## Fix

The write is no longer resubmitted. Every refusal after a submission passes `Nexus::refuse_task`, which answers BUSY if
`CommandEffect` says that any step may have changed state.

## Test

`WriteThatStartedBeforeAnUnmapIsNotRefused`.
