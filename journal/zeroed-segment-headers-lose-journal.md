# Zeroed segment headers lost the journal

Found by an independent model that tested the core. With both headers of the active segment zeroed, a power loss lost acknowledged writes silently.

## Cause

A sector of zeros passed for the header of a segment that was never used.

## Fix

It does so only if the next sector is blank too. Otherwise the segment counts as damage, as with a corrupt header. An erasure zeroes the whole
segment before its index, so an interrupted one always leaves one header that passes.

A lost write of one header beside an unreadable other one still looks like a free segment.

## Test

`BlankHeadersBeforeContentsAreDamage`.
