# tests/system/test_openapi.py sends each operation's example to a lab array, in this file's order
# with deletions last. It expects HTTP status 200, or the operation's x-example-status.
openapi: 3.1.0
info:
  title: Dyad management API
  version: "1"
  description: Both controllers serve this API. api.md describes retries, and limits.md the limits.
security:
  - token: []

paths:
  /v1/routes:
    get:
      summary: List the routes of this firmware
      responses:
        "200":
          description: In a path, * stands for one segment.
          content:
            application/json:
              schema:
                type: object
                properties:
                  routes:
                    type: array
                    items: {type: object, properties: {method: {type: string}, path: {type: string}}}
        default: &error {$ref: "#/components/responses/Error"}
  /v1/ping:
    get:
      summary: Get the array's state
      responses:
        "200":
          description: The state as this controller sees it.
          content:
            application/json:
              schema:
                type: object
                properties:
                  reported_by: &slot {$ref: "#/components/schemas/Slot"}
                  state: &state {$ref: "#/components/schemas/State"}
                  token: {type: string, description: The name of the caller's token.}
                  role: &role {enum: [administrator, provisioner, read-only]}
        default: *error
  /v1/status:
    get:
      summary: Get the status
      responses:
        "200":
          description: The array as this controller sees it.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: *error

  /v1/drives:
    get:
      summary: List the drives. It fails if the enclosure is unreachable or runs release 1.2.0
      responses:
        "200":
          description: The enclosure's latest measurements.
          content:
            application/json:
              schema:
                type: object
                properties:
                  drives:
                    type: array
                    items:
                      type: object
                      properties:
                        index: {type: integer}
                        path: {type: string}
                        health: {enum: [ok, slow, failing, unresponsive, failed]}
                        use: {enum: [in-use, out-of-use, abandoned]}
                        latency_ms: {type: number}
                        size_bytes: {type: integer}
                        used_bytes: {type: integer}
                        error_count: {type: integer}
                        last_error: {type: string}
                  rebuild: &copy_progress {$ref: "#/components/schemas/CopyProgress"}
        default: *error

  /v1/events:
    get:
      summary: List the latest events of both controllers
      parameters: [{name: limit, in: query, schema: {type: integer}, example: 100}]
      responses:
        "200":
          description: The events in order of time. See monitoring.md.
          content:
            application/json:
              schema:
                type: object
                properties:
                  events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        default: *error
  /v1/statistics:
    get:
      summary: Get this controller's I/O counters
      responses:
        "200":
          description: Totals since its boot, for the volumes and hosts that have had a request.
          content:
            application/json:
              schema:
                type: object
                properties:
                  controller: *slot
                  boot_id: {type: string}
                  uptime_us: {type: integer}
                  total: &counters {$ref: "#/components/schemas/Counters"}
                  volumes: {type: array, items: *counters}
                  hosts: {type: array, items: *counters}
        default: *error
  /v1/timeline:
    get:
      summary: Get the array's load in each second
      responses:
        "200":
          description: The last five minutes, or the time since this controller's boot.
          content:
            application/json:
              schema:
                type: object
                properties:
                  samples:
                    type: array
                    items:
                      type: object
                      properties:
                        time_ms: &unix_time {type: number, description: Unix time.}
                        reads_per_second: {type: number}
                        writes_per_second: {type: number}
                        latency_p50_ms: &latency {type: [number, "null"]}
                        latency_p99_ms: *latency
                        longest_pause_ms: {type: number}
                        dirty_bytes: {type: integer}
                        single_copy_bytes: {type: integer}
        default: *error
  /v1/log:
    get:
      summary: Get this controller's log
      responses:
        "200":
          description: The last 1,000 lines since its boot.
          content:
            application/json:
              schema: {type: object, properties: {lines: {type: array, items: {type: string}}}}
        default: *error
  /metrics:
    get:
      summary: Get this controller's Prometheus metrics
      responses:
        "200": {description: See monitoring.md., content: {text/plain: {}}}
        default: *error
  /:
    get:
      summary: Get the web console
      security: []
      responses:
        "200": {description: See console.md., content: {text/html: {}}}
        default: *error
  /console/{file}:
    get:
      summary: Get a file of the web console
      security: []
      parameters: [{name: file, in: path, required: true, schema: {type: string}, example: dom.js}]
      responses:
        "200": {description: The file., content: {"*/*": {}}}
        default: *error

  /v1/volumes:
    get:
      summary: List the volumes
      responses:
        "200":
          description: All volumes.
          content:
            application/json:
              schema:
                type: object
                properties:
                  volumes: &volumes {type: array, items: {$ref: "#/components/schemas/Volume"}}
        default: *error
    post:
      summary: Create a volume that reads as zeros
      parameters: [&key {$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [name, size_bytes]
              properties:
                name: {type: string}
                size_bytes: {type: integer}
                block_bytes: {enum: [512, 4096], default: 512}
                owner: *slot
            example: {name: ledger, size_bytes: 1048576, block_bytes: 512, owner: a}
      responses: &volume_responses
        "200":
          description: The volume. A change has taken effect once `served` is true.
          content: {application/json: {schema: {$ref: "#/components/schemas/Volume"}}}
        default: *error
  /v1/volumes/{volume}:
    parameters: [&volume {$ref: "#/components/parameters/Volume"}]
    get:
      summary: Get a volume
      responses: *volume_responses
    delete:
      summary: Delete a volume and its snapshots
      description: >-
        A volume in the store can be undeleted until `expiry_time`. `now` erases it instead, or the
        deleted volume with that name or UUID if there is no other.
      parameters:
        - *key
        - {name: now, in: query, schema: {type: boolean}}
        - {name: force, in: query, schema: {type: boolean}, example: true}
      responses: &deletion_responses
        "200":
          description: The object no longer exists.
          content:
            application/json:
              schema:
                type: object
                properties:
                  name: {type: string}
                  deleted: {const: true}
                  expiry_time: {type: string, x-optional: true}
        default: *error
  /v1/deleted-volumes:
    get:
      summary: List the volumes that can be undeleted, oldest first
      responses:
        "200":
          description: All deleted volumes.
          content:
            application/json:
              schema:
                type: object
                properties:
                  volumes:
                    type: array
                    items:
                      type: object
                      properties:
                        name: {type: string}
                        uuid: {type: string}
                        nsid: {type: integer}
                        size_bytes: {type: integer}
                        used_bytes: {type: [integer, "null"]}
                        snapshot_count: {type: integer}
                        deletion_time: {type: string}
                        expiry_time: {type: string}
        default: *error
  /v1/deleted-volumes/{volume}/undelete:
    post:
      summary: Bring back the deleted volume with this UUID, or the last one with this name
      parameters: [*volume, *key]
      requestBody:
        content:
          application/json:
            schema: {type: object, properties: {name: {type: string, description: Its new name.}}}
      x-example-status: 404
      responses: *volume_responses
  /v1/volumes/{volume}/clone:
    post:
      summary: Create a volume with the contents of a snapshot of this one, or with its current contents
      description: It waits for those contents to be destaged. After a 503, repeat the request.
      parameters: [*volume, *key]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: {type: string}
                snapshot: {type: string}
                read_only: {type: boolean}
                force: {type: boolean}
            example: {name: ledger-copy, read_only: true}
      responses: *volume_responses
  /v1/snapshots:
    get:
      summary: List the snapshots, oldest first
      description: A page ends once it lists 4,096 volumes. Pass its `next_id` as `from_id`.
      parameters:
        - {name: from_id, in: query, schema: {type: integer}, example: 0}
        - {name: latest, in: query, schema: {type: integer}, example: 100, description: At most this many of the newest.}
        - {name: max_volumes, in: query, schema: {type: integer}, example: 4, description: At most this many volumes of each.}
      responses: &snapshot_list_responses
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                properties:
                  snapshots: {type: array, items: {$ref: "#/components/schemas/Snapshot"}}
                  next_id: {type: [integer, "null"]}
        default: *error
    post:
      summary: Take a snapshot of volumes, all at one instant
      parameters: [*key]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [name, volumes]
              properties:
                name: {type: string}
                volumes: {type: array, items: {type: string}}
                retention_seconds: {type: integer, description: "Without it, the snapshot never expires."}
                locked: {type: boolean}
            example: {name: nightly, volumes: [vol1, vol2], retention_seconds: 604800}
      responses: &snapshot_responses
        "200":
          description: The snapshot.
          content: {application/json: {schema: {$ref: "#/components/schemas/Snapshot"}}}
        default: *error
  /v1/volumes/{volume}/snapshots:
    get:
      summary: List a volume's snapshots, each without its other volumes
      parameters: [*volume]
      responses: *snapshot_list_responses
  /v1/snapshots/{snapshot}:
    parameters: [&snapshot {name: snapshot, in: path, required: true, schema: {type: string}, example: nightly}]
    get:
      summary: Get a snapshot
      responses: *snapshot_responses
    delete:
      summary: Delete a snapshot that is not locked
      parameters: [*key]
      responses: *deletion_responses
  /v1/snapshots/{snapshot}/restore:
    post:
      summary: Begin to return volumes to a snapshot
      description: >-
        The restore has ended once `restoring` is false for any of its volumes. Without `force`, it
        is refused while a host that maps one is connected. After a 503, repeat the request.
      parameters: [*snapshot, *key]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                volumes: {type: array, items: {type: string}, description: "By default, all."}
                force: {type: boolean}
            example: {volumes: [vol2]}
      responses:
        "200":
          description: The restore has begun, and no failure stops it.
          content:
            application/json:
              schema:
                type: object
                properties:
                  snapshot: {type: string}
                  volumes: {type: array, items: {type: string}}
                  undo_snapshot: {type: string, description: It gets the replaced data.}
        default: *error
  /v1/volumes/{volume}/changes:
    get:
      summary: List the ranges that a snapshot maps, or that differ from another snapshot's
      description: After a 503, repeat the request. It waits until the snapshots are on the drives.
      parameters:
        - &exported_volume {name: volume, in: path, required: true, schema: {type: string}, example: vol2}
        - &exported_snapshot {name: snapshot, in: query, required: true, schema: {type: string}, example: nightly}
        - &since {name: since, in: query, schema: {type: string}, description: The other snapshot.}
        - &stream_id {name: stream_id, in: query, schema: {type: string}, description: "With it, the request fails if a snapshot was replaced."}
        - &stream_offset {name: offset, in: query, schema: {type: integer}, description: "In bytes, a multiple of 4,096."}
      responses:
        "200":
          description: One page of ranges, ascending. It may be empty before the last.
          content:
            application/json:
              schema:
                type: object
                properties:
                  ranges:
                    type: array
                    items:
                      type: object
                      properties:
                        offset_bytes: {type: integer}
                        length_bytes: {type: integer}
                        kind: {enum: [data, zeros]}
                  next_offset: {type: [integer, "null"]}
        default: *error
  /v1/volumes/{volume}/export:
    post:
      summary: Get the header of a snapshot's stream, which backup.md describes
      parameters: [*exported_volume]
      requestBody:
        content:
          application/json:
            schema: {type: object, properties: {snapshot: {type: string}, since: {type: string}}}
            example: {snapshot: nightly}
      responses:
        "200":
          description: The controllers keep no state for an export.
          content:
            application/json:
              schema:
                type: object
                properties:
                  header: {type: string, contentEncoding: base64}
                  stream_id: {type: string}
                  owner: {enum: [a, b], description: The other controller forwards its reads.}
        default: *error
  /v1/volumes/{volume}/export-data:
    post:
      summary: Read the records of a part of a snapshot, with at most 8 MiB of data
      parameters:
        - *exported_volume
        - *exported_snapshot
        - *since
        - *stream_id
        - *stream_offset
        - {name: end, in: query, schema: {type: integer}, description: "By default, the snapshot's size."}
      responses:
        "200":
          description: Records, and an end record without a payload whose offset is the next request's.
          content:
            application/octet-stream: {}
        default: *error
  /v1/imports:
    get:
      summary: List the unfinished imports
      responses:
        "200":
          description: All of them.
          content:
            application/json:
              schema:
                type: object
                properties:
                  imports:
                    type: array
                    items: {type: object, properties: {name: {type: string}, volume: {type: string}}}
        default: *error
    post:
      summary: Begin an import, in a hidden volume
      description: It expires 45 to 60 s after its last request for data. After a 503, repeat the request.
      parameters: [*key]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                name: {type: string, description: A new name for the import.}
                volume: {type: string}
                header: {type: string, contentEncoding: base64}
                force: {type: boolean}
            example: {name: import1, volume: copy, header: &stream_header "RFlBRFNOQVABAAAAAAIAAAAAAAAAAAAAAAAQAAAAAAAAAAAAAAAAAAEBAQEBAQEBAQEBAQEBAQEAAAAAAAAAAAAAAAAAAAAAbGVkZ2VyAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAG1vbmRheQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAS0vN5bptOEs="}
      responses:
        "200":
          description: >-
            Unless the volume is new, the hidden one is its clone. The client must then discard
            everything beyond the stream's size, and a whole stream's gaps.
          content:
            application/json:
              schema:
                type: object
                properties:
                  name: {type: string}
                  size_bytes: {type: integer, description: Of the hidden volume.}
                  is_new_volume: {type: boolean}
                  owner: {enum: [a, b]}
        default: *error
  /v1/imports/{import}/data:
    post:
      summary: Write records to an import, and renew it
      description: Requests may be repeated, and run in parallel. The client verifies the stream's end record.
      parameters:
        - &import {name: import, in: path, required: true, schema: {type: string}, example: import1}
      requestBody:
        description: At most 8 MiB of data in 4,096 records, or nothing.
        content:
          application/octet-stream: {}
      responses:
        "200":
          description: They are durable.
          content:
            application/json:
              schema: {type: object, properties: {record_count: {type: integer}}}
        default: *error
  /v1/imports/{import}/finish:
    post:
      summary: Publish an import as a snapshot, and create or restore its volume
      description: With an `undo_snapshot`, a restore has begun. After a 503, repeat the request.
      parameters: [*import, *key]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                volume: {type: string}
                header: {type: string, contentEncoding: base64}
                force: {type: boolean}
            example: {volume: copy, header: *stream_header}
      responses:
        "200":
          description: The import has ended.
          content:
            application/json:
              schema:
                type: object
                properties:
                  volume: {type: string}
                  snapshot: {type: string}
                  base_snapshot: {type: [string, "null"]}
                  undo_snapshot: {type: [string, "null"]}
        default: *error
  /v1/imports/{import}:
    delete:
      summary: Cancel an import
      parameters: [*import, *key]
      x-example-status: 404
      responses: *deletion_responses
  /v1/schedules:
    get:
      summary: List the snapshot schedules
      responses:
        "200":
          description: All schedules.
          content:
            application/json:
              schema:
                type: object
                properties:
                  schedules: {type: array, items: {$ref: "#/components/schemas/Schedule"}}
        default: *error
    post:
      summary: Take a snapshot of volumes now, and then regularly
      parameters: [*key]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [name, volumes, interval_seconds, retention_seconds]
              properties:
                name: {type: string}
                volumes: {type: array, items: {type: string}}
                interval_seconds: {type: integer}
                retention_seconds: {type: integer}
                locked: {type: boolean}
            example: {name: hourly, volumes: [vol1], interval_seconds: 3600, retention_seconds: 86400}
      responses:
        "200":
          description: The schedule.
          content: {application/json: {schema: {$ref: "#/components/schemas/Schedule"}}}
        default: *error
  /v1/schedules/{schedule}:
    delete:
      summary: Delete a schedule, but not its snapshots
      parameters: [{name: schedule, in: path, required: true, schema: {type: string}, example: hourly}, *key]
      responses: *deletion_responses
  /v1/configuration:
    get:
      summary: Export the volumes, hosts, host groups and schedules
      responses:
        "200":
          description: The JSON form of a configuration file.
          content:
            application/json:
              schema: &declaration
                type: object
                required: [version]
                properties:
                  version: {const: 1}
                  source: {type: string, description: Names the file in errors.}
                  volumes:
                    type: array
                    items:
                      type: object
                      properties:
                        name: {type: string}
                        lines: &key_lines {type: object, additionalProperties: {type: integer}, description: Each key's line in the source.}
                        renamed_from: {type: string}
                        size_bytes: {type: integer}
                        block_bytes: {type: integer}
                        max_iops: {type: integer}
                        max_bytes_per_second: {type: integer}
                  hosts:
                    type: array
                    items:
                      type: object
                      properties:
                        name: {type: string}
                        lines: *key_lines
                        nqn: {type: string}
                        iqn: {type: string}
                        all_volumes: {enum: ["", read-write, read-only]}
                        skip_relogin_delay: {type: boolean}
                        requires_chap: {type: boolean}
                        requires_dhchap: {type: boolean}
                        volumes: &declared_names {type: array, items: {type: string}}
                        read_only_volumes: *declared_names
                        luns: &declared_luns {type: object, additionalProperties: {type: integer}}
                  host_groups:
                    type: array
                    items:
                      type: object
                      properties:
                        name: {type: string}
                        lines: *key_lines
                        hosts: *declared_names
                        volumes: *declared_names
                        read_only_volumes: *declared_names
                        luns: *declared_luns
                  schedules:
                    type: array
                    items:
                      type: object
                      properties:
                        name: {type: string}
                        lines: *key_lines
                        volumes: *declared_names
                        interval_seconds: {type: integer}
                        retention_seconds: {type: integer}
                        locked: {type: boolean}
        default: *error
    post:
      summary: Make the array match a configuration, in one transaction
      parameters:
        - *key
        - {name: dry_run, in: query, schema: {type: boolean}, example: true}
        - {name: prune, in: query, schema: {type: boolean}}
        - {name: force, in: query, schema: {type: boolean}}
      requestBody:
        content:
          application/json:
            schema: *declaration
            example: {version: 1, volumes: [{name: declared, size_bytes: 1048576}]}
      responses:
        "200":
          description: The plan. It is empty for a request that had already been applied, whose outcome is `repeated`.
          content:
            application/json:
              schema:
                type: object
                properties:
                  outcome: {enum: [planned, applied, unchanged, repeated]}
                  changes: &planned_changes
                    type: array
                    items:
                      type: object
                      properties:
                        action: {enum: [create, rename, resize, limit, update, add, map, unmap, remove, delete]}
                        kind: {enum: [volume, host, host-group, schedule]}
                        name: {type: string}
                        detail: {type: string}
                  prunable: *planned_changes
        default: *error
  /v1/volumes/{volume}/resize:
    post:
      summary: Grow a volume
      parameters: [*volume, *key]
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [size_bytes], properties: {size_bytes: {type: integer}}}
            example: {size_bytes: 2097152}
      responses: *volume_responses
  /v1/volumes/{volume}/rename:
    post:
      summary: Rename a volume
      parameters: [*volume, *key]
      x-example-status: 409
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [name], properties: {name: {type: string}}}
            example: {name: ledger}
      responses: *volume_responses
  /v1/volumes/{volume}/move:
    post:
      summary: Change a volume's preferred owner
      parameters: [*volume, *key]
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [owner], properties: {owner: {enum: [a, b, auto]}}}
            example: {owner: a}
      responses: *volume_responses
  /v1/volumes/{volume}/limits:
    post:
      summary: Change a volume's limits
      description: An absent member keeps that limit, and 0 removes it.
      parameters: [*volume, *key]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties: {max_iops: {type: integer}, max_bytes_per_second: {type: integer}}
            example: {max_iops: 5000, max_bytes_per_second: 200000000}
      responses: *volume_responses
  /v1/volumes/{volume}/reservations:
    get:
      summary: Show the hosts' persistent reservations of a volume
      parameters: [*volume]
      responses: &reservation_responses
        "200":
          description: The reservation's type, and every registration.
          content:
            application/json:
              schema:
                type: object
                properties:
                  type: {type: string}
                  reserved_by: {type: [string, "null"], description: The host that holds a SCSI RESERVE.}
                  generation: {type: integer}
                  registrations:
                    type: array
                    items:
                      type: object
                      properties:
                        host: {type: [string, "null"]}
                        protocol: {enum: [nvme, iscsi]}
                        key: {type: string}
                        holder: {type: boolean}
        default: {$ref: "#/components/responses/Error"}
  /v1/volumes/{volume}/clear-reservations:
    post:
      summary: Remove a volume's persistent reservation and all registrations
      parameters: [*volume, *key]
      responses: *reservation_responses
  /v1/volumes/{volume}/recover:
    post:
      summary: Bring back a volume whose only eligible cache file is destroyed
      description: Without `accept_data_loss`, the error says what may be lost.
      parameters: [*volume, *key]
      requestBody:
        content:
          application/json:
            schema: {type: object, properties: {accept_data_loss: {type: boolean}}}
      x-example-status: 409
      responses:
        "200":
          description: The consent is stored. Poll the volume until `served` is true.
          content:
            application/json:
              schema:
                type: object
                properties: {name: {type: string}, possible_loss: {type: string}}
        default: *error
  /v1/pool:
    get:
      summary: Get the pool's capacity and settings
      responses:
        "200": &pool_response
          {description: The pool., content: {application/json: {schema: {$ref: "#/components/schemas/Pool"}}}}
        default: *error
    post:
      summary: Change the pool's settings
      parameters: [*key]
      requestBody:
        content:
          application/json:
            schema: {type: object, properties: {overcommit: {type: boolean}, parity: {type: integer, enum: [0, 2]}}}
            example: {overcommit: true}
      responses:
        "200": *pool_response
        default: *error
  /v1/pool/scrub:
    post:
      summary: Begin a scrub unless one is running, at format level 4
      parameters: [*key]
      responses: &pool_responses {"200": *pool_response, default: *error}
  /v1/pool/abandon-drives:
    post:
      summary: Give up more faulty drives than the parity covers, and the data that needs them
      x-example-status: 409
      parameters: [*key]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [drives]
              properties:
                drives: {type: array, items: {type: string}}
                accept_data_loss: {type: boolean, description: "Without it, nothing changes."}
            example: {drives: ["3", "9", "16"], accept_data_loss: true}
      responses: *pool_responses
  /v1/volumes/{name}/lost-blocks:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}, example: vol1}
    get:
      summary: List one part of the ranges that give media errors, at format level 4
      description: Only the volume's owner answers. Its partner returns 503.
      parameters:
        - {name: offset_bytes, in: query, schema: {type: integer}, description: The previous part's next_offset_bytes.}
      responses:
        "200":
          description: The part, in ascending order.
          content:
            application/json:
              schema:
                type: object
                properties:
                  name: {type: string}
                  final: {type: boolean, description: "False during a rebuild, which may find more, and while more drives are faulty than the parity covers."}
                  unlisted_loss_time:
                    type: [string, "null"]
                    description: When a recovery last gave up writes at unknown offsets. Blocks that were not written since can have older data, and are not listed.
                  ranges:
                    type: array
                    items: {type: object, properties: {offset_bytes: {type: integer}, length_bytes: {type: integer}}}
                  next_offset_bytes: {type: [integer, "null"], description: Null after the last part.}
        default: *error
  /v1/pool/grow:
    post:
      summary: Use the space of drives that have become larger, at format level 4
      x-example-status: 409
      parameters: [*key]
      responses: *pool_responses
  /v1/drives/{index}/fail:
    parameters:
      - {name: index, in: path, required: true, schema: {type: integer}, example: 3}
    post:
      summary: Stop using a drive and rebuild it, unless data could lose its last copy
      parameters: [*key]
      responses: *pool_responses
  /v1/drives/{index}/replace:
    parameters: [{name: index, in: path, required: true, schema: {type: integer}, example: 4}]
    post:
      summary: Take the drive in a failed one's bay into use, as a blank drive
      x-example-status: 409
      parameters: [*key]
      responses: *pool_responses
  /v1/resync-priority:
    post:
      summary: Set how much of the mirror link a resync takes from host writes
      parameters: [*key]
      requestBody:
        content:
          application/json:
            schema: &resync_priority
              {type: object, required: [priority], properties: {priority: {enum: [low, normal, high]}}}
            example: {priority: high}
      responses:
        "200": {description: The new priority., content: {application/json: {schema: *resync_priority}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/hosts:
    get:
      summary: List the hosts
      parameters:
        - name: brief
          in: query
          schema: {type: boolean}
          example: false
          description: Omit `luns`, and leave `volumes` empty for a host that maps all volumes.
      responses:
        "200":
          description: All hosts.
          content:
            application/json:
              schema:
                type: object
                properties:
                  hosts: &hosts {type: array, items: {$ref: "#/components/schemas/Host"}}
        default: *error
    post:
      summary: Add a host, which needs an NQN, an IQN or both
      parameters: [*key]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: {type: string}
                nqn: {type: string}
                iqn: {type: string}
                volumes: &strings {type: array, items: {type: string}}
                all_volumes: {type: boolean}
            example: {name: db1, nqn: "nqn.2025-01.com.example:db1"}
      responses: &host_responses
        "200":
          description: The host.
          content: {application/json: {schema: {$ref: "#/components/schemas/Host"}}}
        default: *error
  /v1/hosts/{host}:
    parameters: [&host {$ref: "#/components/parameters/Host"}]
    get:
      summary: Get a host
      responses: *host_responses
    delete:
      summary: Remove a host. If it is connected and maps a volume, this needs `force`
      parameters:
        - *key
        - {name: force, in: query, schema: {type: boolean}, example: true}
      responses: *deletion_responses
  /v1/hosts/{host}/iqn:
    post:
      summary: Set a host's IQN. An empty one removes it, with the host's CHAP credentials
      parameters: [*host, *key]
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [iqn], properties: {iqn: {type: string}, force: {type: boolean}}}
            example: {iqn: "iqn.2025-01.com.example:db1"}
      responses: *host_responses
  /v1/hosts/{host}/chap:
    post:
      summary: Replace a host's CHAP credentials. Omitted ones are removed
      parameters: [*host, *key]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                user: {type: string}
                secret: {type: string, minLength: 12, maxLength: 255}
                mutual_user: {type: string}
                mutual_secret: {type: string, minLength: 12, maxLength: 255}
            example: {user: db1, secret: replace-this-secret}
      responses: *host_responses
  /v1/hosts/{host}/dhchap:
    post:
      summary: Replace a host's NVMe DH-HMAC-CHAP secrets. Omitted ones are removed
      parameters: [*host, *key]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                host_secret: {type: string, description: From nvme gen-dhchap-key.}
                controller_secret: {type: string}
            example: {host_secret: "DHHC-1:00:AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAACtVQoZ:"}
      responses: *host_responses
  /v1/hosts/{host}/map:
    post:
      summary: Give a host access to volumes
      parameters: [*host, *key]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                volumes: *strings
                all_volumes: {type: boolean}
                lun: {type: integer, minimum: 0, maximum: 255, description: For a single volume.}
                read_only: {type: boolean, description: The host's writes fail. It also sets the access of an existing mapping. Format level 4.}
            example: {volumes: [ledger]}
      responses: *host_responses
  /v1/hosts/{host}/relogin-delay:
    post:
      summary: Answer DefaultTime2Wait=0 in an iSCSI host's logins, which departs from RFC 7143
      parameters: [*host, *key]
      requestBody:
        content:
          application/json:
            schema: {type: object, properties: {skip: {type: boolean}}}
            example: {skip: false}
      responses: *host_responses
  /v1/hosts/{host}/unmap:
    post:
      summary: End a host's access to volumes. If it is connected, this needs `force`
      parameters: [*host, *key]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties: {volumes: *strings, all_volumes: {type: boolean}, force: {type: boolean}}
            example: {volumes: [ledger]}
      responses: *host_responses

  /v1/host-groups:
    get:
      summary: List the host groups
      responses:
        "200":
          description: All host groups.
          content:
            application/json:
              schema:
                type: object
                properties:
                  host_groups:
                    type: array
                    items: &group_schema
                      type: object
                      properties:
                        name: {type: string}
                        hosts: *strings
                        mappings:
                          type: array
                          items:
                            type: object
                            properties:
                              volume: {type: string}
                              read_only: {type: boolean}
                              lun: {type: [integer, "null"], description: Null if the members' LUNs differ.}
        default: *error
    post:
      summary: Create a host group. Format level 4
      parameters: [*key]
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [name], properties: {name: {type: string}, hosts: *strings}}
            example: {name: cluster}
      responses: &group_responses
        "200":
          description: The host group.
          content: {application/json: {schema: *group_schema}}
        default: *error
  /v1/host-groups/{group}:
    get:
      summary: Get a host group
      parameters: [&group {name: group, in: path, required: true, schema: {type: string}, example: cluster}]
      responses: *group_responses
    delete:
      summary: Delete a host group. Its members keep their volumes
      parameters: [*group, *key]
      responses: *deletion_responses
  /v1/host-groups/{group}/add:
    post:
      summary: Add hosts, which get the group's volumes
      parameters: [*group, *key]
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [hosts], properties: {hosts: *strings, force: {type: boolean}}}
            example: {hosts: [db1]}
      responses: *group_responses
  /v1/host-groups/{group}/map:
    post:
      summary: Give every member access to volumes
      parameters: [*group, *key]
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [volumes], properties: {volumes: *strings, read_only: {type: boolean}, force: {type: boolean}}}
            example: {volumes: [ledger]}
      responses: *group_responses
  /v1/host-groups/{group}/unmap:
    post:
      summary: End every member's access to volumes. If one is connected, this needs `force`
      parameters: [*group, *key]
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [volumes], properties: {volumes: *strings, force: {type: boolean}}}
            example: {volumes: [ledger]}
      responses: *group_responses
  /v1/host-groups/{group}/remove:
    post:
      summary: Remove hosts, which lose the group's volumes. If one is connected, this needs `force`
      parameters: [*group, *key]
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [hosts], properties: {hosts: *strings, force: {type: boolean}}}
            example: {hosts: [db1]}
      responses: *group_responses

  /v1/upgrade:
    get:
      summary: Get the progress of an upgrade, a rollback or an activation
      responses: &upgrade_responses
        "200":
          description: The operation has ended once `in_progress` is false.
          content: {application/json: {schema: {$ref: "#/components/schemas/Upgrade"}}}
        default: *error
  /v1/upgrade/check:
    post:
      summary: Stage an image, and list what would prevent an upgrade to it
      parameters: [&only_controller {name: controller, in: query, schema: *slot}]
      requestBody: &image_body {required: true, content: {application/octet-stream: {}}}
      x-example-status: 400
      responses:
        "200":
          description: The image is valid and staged.
          content:
            application/json:
              schema:
                type: object
                properties:
                  ready: {type: boolean}
                  image: &image {$ref: "#/components/schemas/Image"}
                  obstacles: &obstacles {$ref: "#/components/schemas/Obstacles"}
                  activation_obstacles: *obstacles  # They do not affect `ready`.
        default: *error
  /v1/upgrade/start:
    post:
      summary: Stage an image and start a rolling upgrade
      parameters:
        - *only_controller
        - {name: pause_at, in: query, schema: {type: string}}
        - {name: if_revision, in: query, schema: {type: string}}
        - {name: note, in: query, schema: {type: string}}
        - *key
      requestBody: *image_body
      x-example-status: 400
      responses: *upgrade_responses
  /v1/upgrade/rollback:
    post:
      summary: Return to the previous firmware
      parameters: [*key]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                controller: *slot
                pause_at: {type: string}
                if_revision: {type: string}
                note: {type: string}
      x-example-status: 409
      responses: *upgrade_responses
  /v1/upgrade/pause:
    post:
      summary: Pause before the next step
      parameters: [*key]
      requestBody: &upgrade_command
        content:
          application/json:
            schema: {type: object, properties: {if_revision: {type: string}, note: {type: string}}}
      x-example-status: 409
      responses: *upgrade_responses
  /v1/upgrade/resume:
    post:
      summary: Continue after a pause
      parameters: [*key]
      requestBody: *upgrade_command
      responses: *upgrade_responses
  /v1/upgrade/activate:
    post:
      summary: Start to use the new firmware's formats
      parameters: [*key, {name: pause_at, in: query, schema: {type: string}}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                if_revision: {type: string}
                note: {type: string}
                secret_check_value:
                  type: string
                  description: >-
                    Required to reach format level 4: the HMAC-SHA256 of "dyad secret check value"
                    under the array secret, in hexadecimal.
            example: {}
      responses: *upgrade_responses
  /v1/upgrade/note:
    post:
      summary: Store a client's note with the upgrade state
      parameters: [*key]
      requestBody: *upgrade_command
      responses: *upgrade_responses

  /v1/tokens:
    get:
      summary: List the tokens
      responses: &token_responses
        "200":
          description: All tokens.
          content:
            application/json:
              schema:
                type: object
                properties:
                  tokens:
                    type: array
                    items:
                      type: object
                      properties:
                        name: {type: string}
                        role: *role
                        expires: {type: [string, "null"], format: date-time}
                        expired: {type: boolean}
        default: *error
    post:
      summary: Add a token that the client has generated
      parameters: [*key]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [name, secret_sha256]
              properties:
                name: {type: string}
                role: {enum: [admin, administrator, provisioner, read-only]}
                read_only: {type: boolean, description: Give either this field or `role`.}
                lifetime_seconds: {type: integer, minimum: 1, description: "Without it, the token never expires."}
                secret_sha256: &token_hash {type: string, pattern: "^[0-9a-fA-F]{64}$"}
            example:
              name: metrics
              read_only: true
              secret_sha256: aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa
      responses: *token_responses
  /v1/tokens/{token}:
    delete:
      summary: Revoke a token other than `admin`
      parameters: &token_parameters
        - {name: token, in: path, required: true, schema: {type: string}, example: metrics}
        - *key
      responses: *deletion_responses
  /v1/tokens/{token}/rotate:
    post:
      summary: Replace a token's value
      parameters: *token_parameters
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [secret_sha256], properties: {secret_sha256: *token_hash}}
            example:
              secret_sha256: bbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbb
      responses: *token_responses
  /v1/certificate:
    get:
      summary: Get the certificates that a client should trust
      responses: &certificate_responses
        "200":
          description: The certificates are PEM. `current` and `staged` are built in, and `staged` is empty outside a rotation.
          content:
            application/json:
              schema:
                type: object
                properties:
                  current: {type: string}
                  staged: {type: string}
                  imported:
                    type: [object, "null"]
                    properties: {chain: {type: string}, subject: {type: string}, expires: {type: string, format: date-time}}
        default: *error
  /v1/certificate/imported:
    post:
      summary: Present the operator's certificate on new connections. Both fields are PEM
      parameters: [*key]
      x-example-status: 400
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [chain, secret_key], properties: {chain: {type: string}, secret_key: {type: string}}}
      responses: *certificate_responses
    delete:
      summary: Present the built-in certificate again
      parameters: [*key]
      x-example-status: 404
      responses: *certificate_responses
  /v1/certificate/commit:
    post:
      summary: Present the staged certificate on new connections
      parameters: [*key]
      x-example-status: 409
      responses: *certificate_responses
  /v1/certificate/stage:
    post:
      summary: Generate the next certificate, unless one is staged
      parameters: [*key]
      responses: *certificate_responses
  /v1/audit:
    get:
      summary: Get a page of the audit log
      parameters:
        - {name: after, in: query, schema: {type: integer}, description: "Only higher sequences. The page is the oldest of them, and else the newest."}
        - {name: before, in: query, schema: {type: integer}, description: Only lower sequences.}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 256}, example: 100}
      responses:
        "200":
          description: The entries, oldest first.
          content:
            application/json:
              schema:
                type: object
                properties:
                  entries:
                    type: array
                    items:
                      type: object
                      properties:
                        sequence: {type: integer}
                        time: {type: string, format: date-time}
                        token: {type: string}
                        client_address: {type: string}
                        request: {type: string}
                        critical: {type: boolean, description: No routine change evicts it.}
                  has_more: {type: boolean}
        default: *error
  /v1/audit/forwarding:
    get:
      summary: Get the syslog server, and how much of the audit log it has
      responses: &forwarding_responses
        "200":
          description: "`error` is that of the answering controller's latest attempt."
          content:
            application/json:
              schema:
                type: object
                properties:
                  syslog: {type: [string, "null"]}
                  forwarded_sequence: {type: integer}
                  last_sequence: {type: integer}
                  error: {type: [string, "null"]}
        default: *error
    post:
      summary: Forward the audit log to `syslog`, which is tls://HOST:PORT. Format level 4
      parameters: [*key]
      x-example-status: 400
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [syslog]
              properties:
                syslog: {type: string}
                ca: {type: string, description: The trust anchors in PEM. The default is the controllers' system trust store.}
      responses: *forwarding_responses
    delete:
      summary: Stop forwarding the audit log
      parameters: [*key]
      responses: *forwarding_responses

  /v1/shutdown:
    get:
      summary: Get the progress of a shutdown
      responses: &shutdown_responses
        "200":
          description: In the phase `destaged`, the drives alone hold every volume.
          content:
            application/json:
              schema:
                type: object
                properties:
                  phase: {enum: [none, destaging, destaged]}
                  dirty_bytes: {type: integer}
        default: *error
  /v1/shutdown/confirm:
    post:
      summary: In the phase `destaged`, stop the last controller
      parameters: [*key]
      x-example-status: 409
      responses: *shutdown_responses
  /v1/shutdown/start:
    post:
      summary: Stop host I/O, destage everything, and stop controller b
      parameters: [*key]
      requestBody:
        content:
          application/json:
            schema: {type: object, properties: {force: {type: boolean}}}
      responses: *shutdown_responses
  /v1/shutdown/cancel:
    post:
      summary: Resume host I/O
      parameters: [*key]
      responses: *shutdown_responses

  /v1/controllers/{controller}:
    get:
      summary: Get a controller
      parameters: [&controller {$ref: "#/components/parameters/Controller"}]
      responses: &controller_responses
        "200":
          description: The controller. A drain is complete once `safe_to_remove` is true.
          content: {application/json: {schema: {$ref: "#/components/schemas/Controller"}}}
        default: *error
  /v1/controllers/{controller}/iscsi-portals:
    post:
      summary: Replace a controller's iSCSI portals, each of the form ADDRESS:PORT
      parameters: [*controller, *key]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [listen]
              properties: {listen: *strings, advertised: *strings, force: {type: boolean}}
            example: {listen: []}
      responses: *controller_responses
  /v1/controllers/{controller}/drain:
    post:
      summary: Hand over a controller's volumes. If it has `dependent_hosts`, this needs `force`
      parameters: [*controller, *key]
      requestBody:
        content:
          application/json:
            schema: {type: object, properties: {force: {type: boolean}}}
      responses: *controller_responses
  /v1/controllers/{controller}/rejoin:
    post:
      summary: End a controller's drain
      parameters: [*controller, *key]
      responses: *controller_responses

components:
  securitySchemes:
    token: {type: http, scheme: bearer}

  parameters:
    Volume: {name: volume, in: path, required: true, schema: {type: string}, example: ledger}
    Host: {name: host, in: path, required: true, schema: {type: string}, example: db1}
    Controller: {name: controller, in: path, required: true, schema: *slot, example: b}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: >-
        A random value. A retry with the same key and contents is not applied again. If a later
        change has deleted the volume or host, the reply has only `name` and `deleted`.
      schema: {type: string}

  responses:
    Error:
      description: After `unavailable` or `outcome_unknown`, retry on either controller.
      content:
        application/json:
          schema:
            type: object
            properties:
              error:
                type: object
                properties:
                  code:
                    enum: [invalid_argument, unauthenticated, permission_denied, not_found,
                           already_exists, failed_precondition, resource_exhausted, internal,
                           unavailable, outcome_unknown]
                  message: {type: string}

  # A reply has every member of its schema, except those marked x-optional.
  schemas:
    Slot: {enum: [a, b]}
    State: {enum: [redundant, resyncing, solo, offline]}
    Status:
      type: object
      properties:
        health: {enum: [ok, degraded, critical]}
        state: *state
        cause: {type: string}
        remedy: {type: string}
        warnings:
          type: array
          items:
            type: object
            properties: {code: {type: string}, cause: {type: string}, remedy: {type: string}}
        name: {type: string}
        nqn: {type: string}
        iqn: {type: string}
        reported_by: *slot
        generation: {type: integer}
        balanced: {type: boolean, description: Every volume is on its preferred owner.}
        enclosure_reachable: {type: boolean}
        mirror_connected: {type: boolean}
        mirror_protocol: {type: integer}
        format_level: {type: integer}
        resync_priority: {enum: [low, normal, high]}
        power_loss_protection: {enum: [battery, journal, none]}
        takeover_count: {type: integer}
        cache_bytes: {type: integer}
        dirty_bytes: &cache_total {type: [integer, "null"], description: Null while a volume needs an absent cache.}
        single_copy_bytes: *cache_total
        capacity_bytes: {type: integer}
        allocated_bytes: {type: integer}
        used_bytes: &measured_bytes {type: [integer, "null"], description: Null unless the enclosure has measured it.}
        file_system_free_bytes: *measured_bytes
        pool: {$ref: "#/components/schemas/Pool"}
        io: &io {$ref: "#/components/schemas/RecentIo"}
        resync: *copy_progress
        controllers: {type: array, items: {$ref: "#/components/schemas/Controller"}}
        components:
          type: array
          items:
            type: object
            properties:
              node: {type: string, enum: [a, b, enclosure]}
              program: {type: string}
              version: {type: string}
        volumes: *volumes
        hosts: *hosts
        upgrade: {$ref: "#/components/schemas/Upgrade"}
    CopyProgress:
      type: [object, "null"]
      properties:
        elapsed_seconds: {type: number}
        copied_bytes: {type: integer}
        remaining_bytes: {type: integer}
        bytes_per_second: {type: integer}
        eta_seconds: {type: [number, "null"]}
    Pool:
      type: object
      properties:
        raw_bytes: {type: integer}
        usable_bytes: {type: integer}
        provisioned_bytes: {type: integer, description: The volumes' sizes.}
        used_bytes: {type: integer, description: "Live data in the store, without parity."}
        snapshot_bytes: {type: integer, description: The part that only snapshots read.}
        growth_bytes_per_day: {type: [integer, "null"], description: Null in the controller's first minute.}
        seconds_until_full: {type: [integer, "null"], description: Null unless the data grows.}
        unconverted_bytes: {type: integer, description: The sizes of the volumes outside the store.}
        tolerated_drive_failures: {type: integer, description: That of the least protected data.}
        rebuild: *copy_progress
        conversion:
          type: [object, "null"]
          description: Until every volume has the layout of the format level, or of a rollback's.
          properties:
            format_level: {type: integer}
            remaining_volumes: {type: integer}
            elapsed_seconds: {type: number}
            copied_bytes: {type: integer}
            remaining_bytes: {type: integer}
            bytes_per_second: {type: integer}
            eta_seconds: {type: [number, "null"]}
        scrub:
          type: [object, "null"]
          description: The latest scrub. The figures are of the partitions that have finished it.
          properties:
            running: {type: boolean}
            verified_bytes: {type: integer}
            repaired_pages: {type: integer}
            lost_pages: {type: integer, description: The volumes' blocks that give media errors.}
            skipped_segments: {type: integer, description: They need a faulty drive.}
        parity: {type: integer}
        overcommit: {type: boolean}
    RecentIo:
      type: [object, "null"]
      description: The last 10 s. Null for a controller that is offline or runs release 1.0.
      properties:
        window_seconds: {type: number}
        operation_count: {type: integer}
        retry_count: {type: integer}
        error_count: {type: integer}
        ops_per_second: {type: number}
        reads_per_second: {type: number}
        writes_per_second: {type: number}
        read_bytes_per_second: {type: number}
        write_bytes_per_second: {type: number}
        latency_p50_ms: *latency
        latency_p99_ms: *latency
        longest_pause_ms: {type: number}
    Event:
      type: object
      properties:
        id: {type: string}
        revision: {type: integer, description: Rises when the event is amended.}
        time_ms: *unix_time
        controller: *slot
        kind: {type: string}
        severity: {enum: [info, warning]}
        message: {type: string}
        volume_count: {type: integer, x-optional: true}
        pause_ms: {type: number, x-optional: true}
        phases_ms: {type: object, additionalProperties: {type: number}, x-optional: true}
    Counters:
      type: object
      properties:
        id: {type: integer, x-optional: true}
        name: {type: string, x-optional: true}
        read: &operation_counters
          type: object
          properties:
            count: {type: integer}
            bytes: {type: integer}
            latency_sum_ns: {type: integer}
            latency_bucket_counts:
              type: array
              items: {type: integer}
              description: Bucket i begins at i us if i < 4, else at (4 + i % 4) << (i / 4 - 1) us.
        write: *operation_counters
        retry_count: {type: integer}
        error_count: {type: integer}
    Controller:
      type: object
      properties:
        slot: *slot
        online: {type: boolean}
        serving: {type: boolean}
        drained: {type: boolean}
        safe_to_remove: {type: boolean}
        firmware: {type: string}
        image_id: {type: string}
        boot_id: {type: string}
        management_address: {type: string}
        nvme_portals: *strings
        iscsi_portals: *strings
        volume_count: {type: integer}
        host_path_count: {type: integer}
        portal_takeover:
          type: object
          properties:
            ready: {type: [boolean, "null"], description: Null while the controller is offline or booting.}
            cause: {type: string, description: Why it is not ready.}
            adopted_addresses: *strings  # The partner's IP addresses that this controller serves.
        dependent_hosts: *strings  # Those whose paths of one protocol all lead to this controller.
        dirty_bytes: {type: integer}
        single_copy_bytes: {type: integer}
        unjournaled_bytes: {type: integer}
        io: *io
        read_count: &since_boot {type: integer, description: Since the controller's boot.}
        write_count: *since_boot
        resync_sent_bytes: *since_boot
        drive_traffic:
          type: object
          description: The store's drive commands, by cause. Empty below format level 4.
          additionalProperties:
            type: object
            properties:
              {read_count: *since_boot, read_bytes: *since_boot, write_count: *since_boot, write_bytes: *since_boot}
    Volume:
      type: object
      properties:
        name: {type: string}
        used_bytes: {type: [integer, "null"], description: Null until it is measured.}
        snapshot_bytes: {type: [integer, "null"], description: What only the snapshots of its family read.}
        partition: {type: [integer, "null"], description: Null outside the store.}
        also_moved:
          {type: array, items: {type: string}, x-optional: true, description: After a move in the store.}
        id: {type: integer}
        nsid: {type: integer}
        lun: {type: integer}
        uuid: {type: string}
        size_bytes: {type: integer}
        block_bytes: {enum: [512, 4096]}
        read_only: {type: boolean, description: A read-only clone.}
        snapshot_count: {type: integer}
        clone_source: {type: [string, "null"], description: "`VOLUME` or `VOLUME@SNAPSHOT`, as they were named."}
        restoring: {type: boolean, description: It serves no I/O until its restore has ended.}
        max_iops: {type: integer, description: 0 means no limit.}
        max_bytes_per_second: {type: integer, description: 0 means no limit.}
        owner: &optional_slot {enum: [a, b, null]}
        preferred_owner: *slot
        pinned: {type: boolean}
        epoch: {type: integer}
        state: *state
        served: {type: boolean}
        required_cache_ids: *strings
    Snapshot:
      type: object
      properties:
        name: {type: string}
        id: {type: integer}
        kind: {enum: [manual, scheduled, undo, imported]}
        time: {type: string}
        expiry_time: {type: [string, "null"]}
        locked: {type: boolean}
        used_bytes: *measured_bytes
        referenced_bytes: *measured_bytes
        volume_count: {type: integer}
        volumes:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              size_bytes: {type: integer}
              used_bytes: *measured_bytes
              referenced_bytes: *measured_bytes
              deleted: {type: boolean}
    Schedule:
      type: object
      properties:
        name: {type: string}
        volumes: *strings
        interval_seconds: {type: integer}
        retention_seconds: {type: integer}
        locked: {type: boolean}
        next_time: {type: string}
        last_snapshot: {type: [string, "null"]}
        failure: {type: [string, "null"], description: Why its last period has no snapshot.}
    Host:
      type: object
      properties:
        name: {type: string}
        nqn: {type: string}
        iqn: {type: string}
        chap_user: {type: string, description: Empty without CHAP.}
        mutual_chap_user: {type: string}
        has_dhchap_host_secret: {type: boolean}
        has_dhchap_controller_secret: {type: boolean}
        all_volumes: {type: boolean}
        volume_count: {type: integer}
        paths:
          type: array
          items:
            type: object
            properties:
              controller: *slot
              protocol: {enum: [nvme, iscsi]}
              portal: {type: string}
        volumes: {type: array, items: {type: string}, x-optional: true, description: Not in the status.}
        luns:
          type: object
          additionalProperties: {type: integer}
          x-optional: true
          description: By volume name. Not in the status.
        read_only_volumes: {type: array, items: {type: string}, x-optional: true, description: The read-only mappings. Not in the status.}
        all_read_only: {type: boolean, x-optional: true, description: Later volumes are mapped read-only too. Not in the status.}
        group: {type: string, description: Its host group. Empty if it has none.}
        skips_relogin_delay: {type: boolean, x-optional: true, description: Not in the status.}
    Upgrade:
      type: object
      properties:
        phase: {type: string}
        in_progress: {type: boolean}
        paused: {type: boolean}
        step: {type: string}
        controller: *optional_slot
        obstacles: *obstacles
        activation_obstacles: *obstacles  # What would refuse that command now.
        rollback_obstacles: *obstacles
        outdated_nodes: *strings  # Those that need the package step.
        failure: {type: string}
        source: *image
        target: *image
        running: {type: object, properties: {a: *image, b: *image}}
        assigned: {type: object, properties: {a: {type: string}, b: {type: string}}}
        revision: {type: string}
        note: {type: string}
        on_trial: {type: boolean}
        format_level: {type: integer}
        steps: *strings
        image: {$ref: "#/components/schemas/Image", x-optional: true, description: Only from start.}
    Image:
      type: [object, "null"]
      properties:
        id: {type: string}
        version: {type: string}
        min_format_level: {type: integer}
        max_format_level: {type: integer}
        min_mirror_protocol: {type: integer}
        max_mirror_protocol: {type: integer}
        substitute: {type: boolean}
    Obstacles:
      type: array
      items:
        type: object
        properties: {code: {type: string}, cause: {type: string}, remedy: {type: string}}
