# Lost data reads as zeros after four drives are replaced

**Found by** an independent model that tested the remedy for a dead drive. After drives 0 to 3 were lost and `--accept-data-loss` replaced them,
2 MiB of 12 read as zeros, with no error or warning (2 of 2 runs). Twelve losses of one or two drives gave media errors.

**Cause.** Not diagnosed. A suspect is `zeroed-map-nodes-revive-data`: blank drives can hold every copy of the allocation map's upper nodes.

**Open.** No fix has been tried. The case is `lost-drives-read-as-zeros`.
