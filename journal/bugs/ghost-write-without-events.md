# A delayed write passed before its host had enabled events

## Symptom

Found in the project's own documents, whose caveat a model then reproduced. A write that was delayed on a new
association overwrote a later write of its host. Linux sends I/O just before it enables events.

## Cause

An association without events was never challenged, because it looked like a client that never enables them.

## Fix

Such an association is challenged until it has sent two Keep Alive commands since its last I/O queue connected. Linux
enables events on the same connection, at most one Keep Alive later, so the second shows without a clock that the client
uses none. A suspect write waits for a probe or for that Keep Alive, and is dropped if the association expires first.

## Limits

A client without events waited for up to two keep-alive intervals after it connected, and was unprotected afterwards.
[A later fix](host-without-events-gets-path-errors.md) protects it in part.
