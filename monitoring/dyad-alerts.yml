# Prometheus alert rules for Dyad arrays. Both controllers report the array's state, so the rules
# aggregate by the target label `array`. An upgrade that goes well fires none of them.
groups:
  - name: dyad
    rules:
      - alert: DyadArrayUnreachable
        expr: max by (array) (up{job=~"dyad.*"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No controller of {{ $labels.array }} answers.
          remedy: Check the management network, the token and both controllers.

      - alert: DyadArrayOffline
        # An isolated controller reports `offline` while its partner serves every volume.
        expr: min by (array) (dyad_array_state{state="offline"}) == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Host I/O is waiting on {{ $labels.array }}.
          remedy: &see_status Run 'dyad status' for the cause and its remedy.

      - alert: DyadHealthCritical
        expr: min by (array) (dyad_array_health{health="critical"}) == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: I/O waits on {{ $labels.array }}, or it has a faulty drive and tolerates no other.
          remedy: *see_status

      - alert: DyadSingleCopyData
        expr: sum by (array) (dyad_single_copy_bytes) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Acknowledged writes on {{ $labels.array }} are in only one cache.
          remedy: Keep the running controller up, and check the drives' write rate.

      - alert: DyadDriveFailed
        # A slow drive alone does not fire it: that drive recovers, or the array fails it.
        expr: >
          min by (array, drive) (dyad_drive_healthy) == 0
          and on (array) dyad_array_warnings{code=~"drive_(failed|failing|unresponsive)"} > 0
        labels: {severity: critical}
        annotations:
          summary: Drive {{ $labels.drive }} of {{ $labels.array }} is faulty or out of use.
          remedy: &check_drives Run 'dyad status' and 'dyad drive list'.

      - alert: DyadRebuildStalled
        expr: >
          max by (array) (dyad_pool_rebuilding) == 1
          and max by (array) (changes(dyad_pool_rebuild_remaining_bytes[10m])) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The rebuild of {{ $labels.array }} makes no progress.
          remedy: Run 'dyad status'. Restore the absent drives, or free space in a full pool.

      - alert: DyadDriveSpaceExhausted
        expr: max by (array) (dyad_array_warnings{code="drive_space_exhausted"}) > 0
        labels: {severity: critical}
        annotations:
          summary: Writes to {{ $labels.array }} wait, because the drives' file system is full.
          remedy: &free_space Enlarge the file system, delete a volume, or discard unused blocks.

      - alert: DyadDestageStalled
        expr: sum by (array) (dyad_destage_stalled_volumes) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Cached writes on {{ $labels.array }} cannot reach the drives.
          remedy: *check_drives

      - alert: DyadBlocksLost
        expr: sum by (array) (dyad_lost_blocks) > 0
        labels: {severity: critical}
        annotations:
          summary: Blocks on {{ $labels.array }} are corrupt or unreadable.
          remedy: Run 'dyad status', which says how to list them, and restore them from a backup.

      - alert: DyadMediaErrors
        expr: sum by (array, volume) (increase(dyad_volume_media_errors_total[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: Volume {{ $labels.volume }} on {{ $labels.array }} returned a media error.
          remedy: *check_drives

      - alert: DyadHealthDegraded
        expr: max by (array) (dyad_array_health{health="degraded"}) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The health of {{ $labels.array }} is degraded.
          remedy: *see_status

      - alert: DyadRebuilding
        expr: >
          min by (array) (dyad_pool_tolerated_drive_failures)
          and max by (array) (dyad_pool_rebuilding) == 1
        labels: {severity: warning}
        annotations:
          summary: >-
            Array {{ $labels.array }} is rebuilding, and tolerates {{ $value }} more drive failure(s).
            {{- with printf "max(dyad_pool_rebuild_eta_seconds{array=%q})" $labels.array | query }}
            The ETA is {{ first . | value | humanizeDuration }}.{{ end }}
          remedy: Remove no other drive until 'dyad drive list' shows no rebuild.

      - alert: DyadNotRedundant
        expr: max by (array) (dyad_array_state{state="redundant"}) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Array {{ $labels.array }} is not redundant.
          remedy: *see_status

      - alert: DyadControllerUnreachable
        expr: up{job=~"dyad.*"} == 0 and on (array) max by (array) (up{job=~"dyad.*"}) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Controller {{ $labels.instance }} of {{ $labels.array }} does not answer.
          remedy: *see_status

      - alert: DyadTakeover
        expr: max by (array) (increase(dyad_array_takeovers_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: A controller of {{ $labels.array }} took over from its partner.
          remedy: &see_events Run 'dyad events' for the cause and the phases.

      - alert: DyadLongPause
        expr: max by (array) (max_over_time(dyad_array_longest_pause_seconds[10m])) > 1
        labels: {severity: warning}
        annotations:
          summary: Host I/O on {{ $labels.array }} paused for more than 1 s.
          remedy: *see_events

      - alert: DyadHighLatency
        expr: >
          histogram_quantile(0.99,
            sum by (array, le) (rate(dyad_request_duration_seconds_bucket[5m]))) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 latency of {{ $labels.array }} is above 10 ms.
          remedy: &see_iostat Run 'dyad iostat --by volume' to find the load.

      - alert: DyadCacheFull
        expr: sum by (array) (dyad_dirty_bytes) / max by (array) (dyad_array_cache_bytes) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Hosts write to {{ $labels.array }} faster than its drives do.
          remedy: *see_iostat

      - alert: DyadDriveSpaceLow
        expr: min by (array) (dyad_file_system_free_bytes / dyad_file_system_size_bytes) < 0.2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The file system under the drives of {{ $labels.array }} is over 80% full.
          remedy: *free_space

      - alert: DyadPoolSpaceLow
        expr: max by (array) (dyad_array_warnings{code="pool_space_low"}) > 0
        labels: {severity: warning}
        annotations:
          summary: The pool of {{ $labels.array }} can fill, and is over 90% full.
          remedy: &free_pool Delete snapshots or volumes, discard unused blocks, or grow the pool.

      - alert: DyadPoolFilling
        expr: max by (array) (dyad_array_warnings{code="pool_filling"}) > 0
        labels: {severity: warning}
        annotations:
          summary: At its present growth, the pool of {{ $labels.array }} is full within a week.
          remedy: *free_pool

      - alert: DyadSnapshotsMissing
        expr: max by (array) (dyad_array_warnings{code=~"schedule_failed|expired_early"}) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.array }} misses scheduled snapshots, or erases what it retains early."
          remedy: Run 'dyad status' and 'dyad schedule list'. The pool needs over 5% of free space.

      - alert: DyadRestoreSlow
        expr: max by (array) (dyad_array_warnings{code="restore_slow"}) > 0
        labels: {severity: critical}
        annotations:
          summary: A restore has stopped volumes of {{ $labels.array }} for over a minute.
          remedy: Run 'dyad status'. All its volumes must be online, and able to destage.

      - alert: DyadCapacityLow
        # The volumes of format level 4 are thin, so their sizes may exceed the drives'.
        expr: >
          max by (array) (dyad_array_allocated_bytes / dyad_array_capacity_bytes) > 0.9
          unless max by (array) (dyad_array_format_level) >= 4
        labels: {severity: warning}
        annotations:
          summary: Volumes have over 90% of the capacity of {{ $labels.array }}.
          remedy: Delete unused volumes, or create new ones on another array.

      - alert: DyadHostPathsNotRedundant
        expr: >
          count by (array, host) (dyad_host_paths > 0) == 1
          and on (array) sum by (array) (dyad_controller_serving) == 2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Host {{ $labels.host }} reaches only one controller of {{ $labels.array }}.
          remedy: Run 'dyad host paths', and connect the missing paths.

      - alert: DyadHostLostAllPaths
        expr: >
          sum by (array, host) (dyad_host_paths) == 0
          and sum by (array, host) (max_over_time(dyad_host_paths[1h])) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Host {{ $labels.host }} has lost all its paths to {{ $labels.array }}.
          remedy: Unless the host was shut down, run 'dyad host paths' and reconnect it.

      - alert: DyadAddressUnbound
        expr: dyad_unbound_addresses > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Controller {{ $labels.controller }} of {{ $labels.array }} cannot listen on an address.
          remedy: *see_status

      - alert: DyadUpgradeFailed
        expr: max by (array) (dyad_upgrade_failed) == 1
        labels: {severity: warning}
        annotations:
          summary: Array {{ $labels.array }} reversed its upgrade.
          remedy: &see_upgrade Run 'dyad upgrade status'.

      - alert: DyadUpgradeStalled
        expr: max by (array) (dyad_upgrade_in_progress) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: An upgrade or rollback of {{ $labels.array }} has run for 15 minutes.
          remedy: *see_upgrade

      - alert: DyadMixedFirmware
        expr: count by (array) (count by (array, firmware) (dyad_controller_info)) > 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The controllers of {{ $labels.array }} run different firmware.
          remedy: *see_upgrade
