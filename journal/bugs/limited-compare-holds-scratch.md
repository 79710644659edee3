# A held Compare failed other hosts' Compares

## Symptom

Found by an independent model that tested the clients. While one Compare of 4 MiB waited for its volume's limit, another
host's Compare got 0x300 for 3.8 s.

## Cause

All hosts shared 4 MiB of scratch buffers on each worker, and a command that found none failed at once.

## Fix

The scratch of a Compare no longer counts against that limit. It is as long as the command's data, which its host's
budget limits.

## Test

`HeldCompareDoesNotFailThatOfAnotherHost`.

## Cost, alternatives and limits

If all commands are Compares, their buffers take twice the budgets.
