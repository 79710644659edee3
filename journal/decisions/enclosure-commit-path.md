# The enclosure's commit path at format level 4

`enclosure_benchmark` produced all figures, on 32-core VMs with one virtio disk (128 tags, mq-deadline) and ext4 without a journal.

## Problem

The enclosure did not carry level 4's traffic on a disk. Counted with `perf stat`, a group of 8 fragments cost:

| | Before |
|---|---|
| System calls | 112 |
| Syncs | 16, in pairs that ran in series |
| Block requests | 65: for each fragment the data, a read and a write of `sync_count`, an extent block, two inodes, `write-counts` and two flushes |
