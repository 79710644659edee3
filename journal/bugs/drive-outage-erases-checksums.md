# A drive outage erased checksums

Found by an independent model that tested the drives. A drive failed for 5 to 7 s and returned intact. 24 to 378 of 512 idle
blocks on the drive before it were then unreadable for good.

## Cause

After 100 failed attempts of any cause, destage replaced each table sector that it could not read by a blank one. The drive only had to
return between that read and the write.

## Fix

An unreadable sector is overwritten only after `BadSectorDetector` has found it bad. In 64 rounds over 8 s it reads, at random,
the sector or a probe on the same drive. The sector must always fail and the probe never. The same test guards data sectors, map
nodes and the scrub's reports. The probe is a node sector that the map never reaches, so earlier firmware ignores it.

| Rejected by reasoning | Why |
|---|---|
| A longer timeout | An outage can be longer still |
| Alternating reads of the sector and the probe | A drive that fails every second command would pass |
| Any other sector as the probe | A read of a hole in a drive file succeeds on a dead disk. So the probe is written first |
| Never replacing a table sector | No host can write it, so one bad sector would stall its volume for good |
| New checksums from the data | They would make a corrupt block valid |

## Test

`tests/sim/scenarios/drive_outage_test.cpp`. The random seeds have an episode in which a drive fails all commands, and may flap.

## Cost

A bad table sector stalls its volume's destage for 8 s. A sector that fails alone for that long, and would then have recovered, cannot be
told from a bad one.
