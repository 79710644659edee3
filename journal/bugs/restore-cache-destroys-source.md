# `restore-cache` deleted its source

## Symptom

Found by an independent model that tested the operator's tools. A saved cache named `cache.new` was deleted and not installed.

## Cause

`restore_cache` first removes and truncates `PATH.new` and `PATH.reserve`.

## Fix

The command refuses a source that is one of those files, under any name. A boot would delete it too, so the error asks to rename it.

## Test

`test_restore_cache_refuses_damaged_foreign_and_temporary_files`.
