# An accepted old store exposes another volume's data

Found by an independent model that tested the runbooks. It is open, and no fix was tried.

**Symptom.** At format level 2, a volume is deleted, another gets its extents, and `--accept-data-loss` accepts a store from before that.
The revived volume returns the other one's data. At level 3 it returned media errors or zeros.

**Cause.** Only the lost store recorded that the extents were granted again, and level 2 has no checksum that ties a block to its volume.

**Test.** The case `old-store-exposes-other-volume`, an expected failure.
