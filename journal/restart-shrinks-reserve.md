# An enclosure restart shrinks the reserve (open)

Found by an independent model that reviewed the fixes.

**Symptom.** The enclosure restarted on a full file system. Writes resumed and filled it again, and destage stalled with 12.6 of 16 MiB dirty.

**Cause.** `SpaceReserve::released_bytes_` is only in memory, so the new process allocates `cache_size` instead of four times that.

**Design, not implemented.** Keep the reserve's size in its file, by punching a hole to release it.

**Test.** `tests/known_issues/cases/restart-shrinks-reserve.sh`, an expected failure.
