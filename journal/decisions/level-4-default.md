# Making format level 4 the default

Three choices came with the change of the default. None was a matter of speed, so there are no timings.

## Where the store is created

The store's geometry depends on the size of the drives, and for block devices only the enclosure knows that, after the formatting.

| Option | Result |
|---|---|
| The workstation creates it | It would need the size from the operator, or a second round trip through a machine that may have no remote shell |
| The first controller activates it | A new array would pass through level 3, with its journal pool and the check of the secret's copy |
| `dyad node install` creates it, in the first transaction (chosen) | The bundle has a level 3 configuration. Release 1.3.0 would store that as it is, so the bundle of a new array has a version that 1.3.0 refuses |

The workstation still checks what it can before it writes any file: the number of devices, and for drive files the whole store.

## Parity

`ArrayConfig.no_parity` is a field that 1.3.0 keeps and ignores, so the choice can precede the activation without preventing a rollback. Each segment states its own
parity, so a later change is possible in the format. It is refused, since the number of devices cannot change either, and the enclosure's copies and the capacity would have to follow.

A wrong guess: that `upgrade check` could fail for the missing choice, as it did for the package step. Firmware 1.3.0 can neither store the one nor confirm the other, so the
check could never pass on the arrays that need it, and `check --wait` never returned. Both are now `later_steps`.

## The operator's copy of the secret

| Option | Result |
|---|---|
| The status has a check value, and the client compares it | A client of the API could skip the comparison |
| The request has a key that decrypts the data key | It proves most, but discloses the key, and levels 1 and 2 have no data key yet |
| The request has an HMAC under the secret, which the controller compares (chosen) | During a rotation it is unclear which value will last, so the activation is refused then |

The rotation needed no change: it stores the new secret on the workstation and on every machine before any key depends on it. The test of the runbook for two lost
controllers found one dead end. `dyad enroll` refuses to run during a rotation, and `dyad secret rotate` could skip only one controller.
