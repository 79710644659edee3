# The console confirmed a rollback to other firmware

Found by an independent model that tested the operator's tools.

## Symptom

The dialog named one version. If another upgrade ran while it was open, confirming it installed a different one.

## Cause

The console sent no `if_revision`.

## Fix

Before a pause, resume or rollback, the console reads the status again. It refuses if the source or target image differs from the
displayed one, and otherwise sends that status's revision.

Sending the displayed revision was the first idea. A resume and each fleet note change it, so a rollback within a second of
either would be refused for no reason.

## Test

`test_console_refuses_a_rollback_confirmed_for_other_firmware` fails on the old programs and passes.

## Cost

One more query for each command.
