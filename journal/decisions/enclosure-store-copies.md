# Copies of the enclosure's store

## Problem

`reservations.mdb` had one copy, and at format level 4 it has the only copy of every key. The data survived two drives, and not that file.
The enclosure also needed all 24 drives to start, and counted rebuilt drives among the two that it tolerated.

Every root raises a marker, and a takeover needs two transactions, so a commit had to stay as fast as it was.

## Options

| What a commit writes | Bytes for a marker | Why not |
|---|---|---|
| The whole table, in two slots. Not built | The table, up to 16 MiB, three to five times | Markers are on the path of the journal |
| Copies in the background. Not built | None | A rebuilt store could lack a fence or a key |
| Three fixed drives, with a timeout. Not built | Three pages | A hung one delays a takeover by the timeout |
| A log in two halves on each of five drives. Not built | Five pages | A deleted key needs the other half zeroed before the next snapshot, on the commit's path |
| **One log on each of five drives, which move on** | Five pages | |

| Where | Why not |
|---|---|
| An extent that the pool grants | A start without the store would not know where it is, and every pool's capacity would change |
| The label's MiB on a block device | The table can have 16 MiB |
| **After a file's label, and the last 17 MiB of a drive on a device** | Devices that release 1.3.0 formatted have no other room |

## Decision

A commit goes to the file and to five drives at once, and needs the file and three devices. There are always 24 drives, so a snapshot goes to one that has no needed log,
and the old logs are erased in the background. That also erases the keys of deleted volumes, and replaces a corrupt copy within 256 commits.

A start takes the highest `commit_count`. Without the file, it needs all but two devices, and no label may record a later commit.

The file and the copies are written in parallel, so an absent drive can have an incomplete commit with the same count as the next run's first. A run therefore
commits twice before it answers anyone.

The controllers describe the drives in a field of the configuration's stub. So failing, replacing and growing need no request of their own, and are atomic with their transaction.

## Measurements

200 changes of the configuration of 96 volumes, as the controller logs them, in ms. The two enclosures ran alternately, three times each, with the same controllers, on a 32-core VM
with a load average above 30. So the figures are only indicative.

| Drives | Enclosure | Median | 99th percentile |
|---|---|---|---|
| In memory | Three labels after the file | 1.15, 1.34, 0.98 | 1.5, 1.7, 1.3 |
| In memory | Five copies beside the file | 1.40, 1.54, 1.10 | 2.8, 3.3, 2.3 |
| On a disk | Three labels after the file | 2.94, 3.49, 2.98 | 3.8, 4.4, 6.7 |
| On a disk | Five copies beside the file | 2.45, 2.64, 2.56 | 14.9, 3.9, 13.7 |

The tails were not diagnosed. In memory they are probably the commits that end the logs.

## What failed

- The first version formatted a bay whenever an incarnation rose. Abandoning a dead drive raises it too, so a bay is formatted only when its drive is taken into use.
- With two of six devices gone, their drives could not be failed one by one. A device counted once for the missing columns and again for its other drives, and the rebuild waited for spare units on
  those. Failing a drive now fails the faulty drives of its device with it.
- The logs are sparse, so a full file system would have stopped every commit, including the deletion that frees space. Such a commit now goes to the file and the labels, as at level 3.
- A replacement from another bay was refused as locked, since that bay had not yet noticed its loss. The opening now waits for three polls, on a worker.
