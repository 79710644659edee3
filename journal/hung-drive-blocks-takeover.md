# A hung drive delays the takeover of every volume

Open, and found in the project's documents. No fix was built.

One transaction fences all volumes, and the enclosure answers it once their old writes have ended, so that no new owner starts beside an old write.
It could answer at once, and hold only the new commands of the volumes that still have one. That changes the rule on which the write audit and the
zeroing of released extents rely. It also helps only partly: a checkpoint waits for the label of each changed drive, and a replay reads the
pool on all drives.
