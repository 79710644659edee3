# `dyad check` passed a history with missing blocks

## Symptom

Found by an independent model that tested the clients. With whole blocks removed from the middle of a history, `dyad check` passed.

## Cause

Each block had checksums, but nothing tied it to its position.

## Fix

The header's reserved field holds the block's index. An older file, in which every index is 0, is still read.

## Test

`HistoryFileTest.IsCorruptWithoutAnInnerBlock`.
