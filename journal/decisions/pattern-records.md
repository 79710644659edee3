# The record format of level 2

2027-01-08

Databases and hypervisors preallocate by writing zeros: PostgreSQL's WAL segments, eager-zeroed virtual disks, `mkfs`.
At level 1 each such page costs 4 KiB in the cache, on the mirror link and in the journal.

| Option | Result |
|---|---|
| Turn a page of zeros into a `zero_range` record | Needs no new format. Rejected: such a record allocates a map node, is never freed by an overwrite, stops write-through for the whole volume until it commits, and deallocates what the host meant to allocate. It cannot describe part of a page. |
| A `pattern` record: one 32-bit word in place of the sectors | Chosen. It is indexed, superseded and destaged like a data record. |

A pattern record is 32 bytes on the mirror link instead of 4,128, and the journal writes only its descriptor. It still
occupies a cache frame, because descriptors and pages are paired. Ordinary data fails the test on its first 12 bytes.
The gain in throughput has not been measured.

A rollback does not rewrite the records. Owners stop making them when the lower level is announced, and destage up to
the last one as urgent. Each controller reports ready once its own cache's checkpoint is past it. The journal needs no
conversion: the level falls only while every volume is mirrored, and the next journal starts above all earlier records.
