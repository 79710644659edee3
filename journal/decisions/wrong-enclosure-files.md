# Wrong and old enclosure files

Three seconds of an enclosure on another array's drives made both controllers release their dirty records. An enclosure also
formatted a directory that was not mounted, and zeroed whatever an old or damaged store showed as free.

## Decisions

- **Each connection is checked, not each table.** A drive connection can advance a marker in an old store before the
  coordinator has read a table. With protocol 1, a second connection reads the table for that check.
- **The expected values are taken before connecting.** Other connections learn of later commits while a summary is on its way.
- **The partner records checkpoints too.** Otherwise it would accept a copy that the owner refuses, and take over on it.
- **The file version follows the format level in the system volume.** A separate activation step would need its own recovery.
- **A child process reads the store first,** because LMDB trusts its pages, and a truncated file ends its reader with a signal.
- **Version 1 zeroes nothing at a start,** since its store cannot be verified. Space that a restart left unzeroed stays
  allocated until it is granted again.

## Wrong guesses

The first version compared only the generation and the markers at level 2. A model that had not written it found three
wrong answers on real processes:

| Finding | Change |
|---|---|
| Writes that bypass the cache change neither, so a copy of any age passed | Version 1 counts commits too, in a cache record, which release 1.2.0 preserves |
| A rebooted controller accepted the copy, and advanced it until its partner accepted it as well | The cache keeps that count, and an enclosure process that was refused stays refused |
| After a file was renamed over an open drive, the enclosure wrote to the unlinked inode | It compares each name with its inode |

At level 2, an old copy still passes if a controller with a blank cache has advanced it and the enclosure has restarted since.
The enclosure of release 1.2.0 has no commit count.

## Mutations

| Mutation | Seeds that fail |
|---|---|
| The witness ignores the identity | 2 of 1 to 100 |
| The witness ignores all counters | 2 of 1 to 100 |
| The witness records no marker | 1 of 1 to 100 |
| A start does not compare the store with the labels | 3 of 1 to 400 |
