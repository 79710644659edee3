# The block map: runs of copy-on-write trees, merged by range

Format level 4 needs a map from family, block and version to a pointer, for up to 25 TiB in a partition. Destage must not read it, a takeover
must not load it, and its cache is a small fraction of it. An estimate before the implementation gave a single copy-on-write tree 1.7 bytes of map for each destaged
byte at 1 TiB and 3.0 at 20 TiB, against 0.26 and 0.51 with two runs above it. [docs/store.md](../../docs/store.md#the-block-map) describes what was built.

## Choices

The alternatives in this table were rejected by reasoning, and not built.

| Question | Choice | Alternative, and why not |
|---|---|---|
| What is a run? | One copy-on-write tree. A flush, a merge step and a relocation are the same edit | Immutable tables, as in LevelDB: their list grows with capacity, and would need its own tree, since the root is bounded |
| A merge's progress | A step removes its range from the sources, so every state is a whole map | A stored cursor: each lookup, relocation and count would have to respect it. The price is one rewritten path for each source and step |
| Filters | In the index page above the leaf | Separate pages: one more serial read, and one more thing to relocate |
| Range tombstones | Cut to each leaf, so a leaf alone decides its blocks and a lost page loses one range | A tree of their own: a probe for each ancestor version, and a second kind of loss |
| Many versions of one block | A leaf is a chain of pages | Cutting between versions: a loss would no longer be a range of blocks |
| A lookup during a merge | Search again from the top after each round of reads | A snapshot of the runs: the result can be stale, and the old pages need reference counts |
| The conditional move | Search again in the inserting callback, in the levels that changed since the liveness check | A set of watched keys: every insert and discard would pay for it |
| Keys | Family and block in 64 bits, so new volume IDs end at 2^30 - 2 | 128-bit comparisons in every search, for IDs that no array reaches |

## Measurements

`map_benchmark` runs one of twelve partitions at 12,500 op/s with 60% writes, on simulated drives with real 10 + 2 stripes. The counts are deterministic, and
include parity, padding, summaries and the relocation of map segments under 25% live. They do not include host data, roots, or the collector's liveness checks.
The write-back cache is modeled as a FIFO, and merges get all the time that they need.

| Case | Leaves, MiB | Map bytes per destaged byte | Writes and merge reads per host write | Reads per lookup | Lookups' reads per host write |
|---|---|---|---|---|---|
| `large`, 5.3 MiB of cache, 60 s | 5.3 | 0.121 | 0.037 | 0.001 | 0.001 |
| The same for 600 s | 43 | 0.185 | 0.065 | 0.18 | 0.077 |
| 8 GiB full, a tenth of the map cached, Zipf | 35 | 0.168 | 0.052 | 0.74 | 0.27 |
| The same, uniform | 38 | 0.169 | 0.085 | 0.93 | 0.62 |

The last two rows use `--volume-mib 1024 --prefill --cache-kib 3900 --dirty-mib 64 --seconds 300`. Scattered hot blocks share no leaves, and the hottest are
dirty and need no lookup, so Zipf gains little there. On a busy 32-core VM, an insert took 130 to 230 ns and a cached lookup 360 to 730 ns.

One setting at a time, in the second row's case:

| Setting | Runs, at most | Map bytes per destaged byte | Writes and merge reads per host write |
|---|---|---|---|
| Defaults: ratio 8, small runs of 24 leaves, steps of 256, a flush every 300 ms | 5 | 0.185 | 0.065 |
| Ratio 4 | 6 | 0.142 | 0.053 |
| Ratio 16 | 4 | 0.246 | 0.081 |
| No rewriting of small runs | 5 | 0.207 | 0.074 |
| Small runs of 64 leaves | 5 | 0.186 | 0.063 |
| Steps of 64 leaves | 5 | 0.318 | 0.169 |
| A flush every second | 4 | 0.161 | 0.051 |

Ratio 4 is cheaper, but leaves up to a quarter of the base's blocks dead and uncounted, which misleads the choice of victims in a full pool. Small steps are costly
because each height of a tree is a batch of its own, padded to a row of 12 commands: a parent needs its children's pointers.

## What was wrong

- **A deletion rewrote the whole base.** At first a discard added its length to its run's size, so dropping one small volume made every run due. Now only the
  positions of leaves with large discards move.
- **A moved block of a deleted snapshot showed through a discard.** The base may drop a tombstone once it has no ancestor's entry. If it drops that entry as
  unreadable while a moved copy is in a newer run, the copy becomes visible. So the entry stays while a newer level has its key. The first version checked the levels
  above the merge, but not the merge's own sources beyond the step's range. 40 seeds passed, and the 57th failed.
- **A loss that covered all versions** would make a healed block lost again in the next snapshot. A lost range has the page's highest version instead. A page that
  spans two families has the higher of theirs, so the bound is exact only if a partition numbers all its versions from one counter.

## The test's strength

Each of these changes fails `block_map_test`: an unconditional move; a move that misses a discard which the base has dropped; a base that ignores ancestors; dropping
a moved entry, within the step or beyond it; a lost range that keeps older entries, or older discards; counting a dead entry against a reused segment; a read without
a pin; and not relocating a leaf's later pages.
