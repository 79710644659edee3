# A repeated `dyad init` formatted an unmounted directory

## Symptom

Suspected by an independent model that read `install_enclosure`.

## Cause

An empty drive directory looked the same before the first formatting and with its file system unmounted.

## Fix

The service's drop-in file is written after the formatting. If it exists, the installation requires the store.

## Test

`test_initialization_never_overwrites_data_and_can_be_repeated`.
