# SCSI errors from a stale catalog

A controller and each of its cores adopt a configuration change at their own time. A host that read a new capacity on one path
could get LBA OUT OF RANGE on another, which Linux treats as a failure of the target, not of the path. With controller b stalled
for 40 ms, 9 of 10 simulator seeds failed after a resize, and 10 of 10 with a new LUN (`LaggingController`).

| Option | Result |
|---|---|
| Answer BUSY while the core's catalog is older than the control reactor's, as NVMe does | Not built: it misses a lagging controller |
| Report a new size only after both controllers accept it | Not built: it misses a controller that was evicted while it was paused |
| Let the volume's owner decide | Not built: the owner lags when its partner stores the change |
| Hold the failure until the controller has read the enclosure's table again | Chosen: no seed fails |

Only a failing command pays, with one table read. All sessions share one outstanding read. Its latency was not measured.
