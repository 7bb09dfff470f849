groups:
  - name: panorelay
    rules:
      - alert: RelayDown
        expr: up{job="panorelay"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Its viewers have moved, and there is less room."

      - alert: NoSecondRelay
        expr: sum(panorelay_ready) < 2 or absent(panorelay_ready)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Fewer than two relays are ready, so nothing is saved and no failure is survived.

      - alert: RecordingLacksSecondCopy
        # Some frames of a live take always do, for a moment.
        expr: min_over_time(panorelay_recording_lone_frames[5m]) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} frames are on {{ $labels.instance }} alone. Do not touch its disk."

      - alert: FramesLost
        expr: max(panorelay_catalog_lost_frames) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} saved frames have no copy left. `panorelay recording list` names the takes."

      - alert: RecordingsLackCopies
        expr: min_over_time(max(panorelay_catalog_short_takes)[10m:]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} takes lack a copy or a second zone. Take no relay or disk away."

      - alert: CatalogUnreachable
        expr: panorelay_catalog_unreachable == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot reach the catalog. Frames reach its disk, but it confirms none."

      - alert: CatalogRebuilding
        expr: max(panorelay_catalog_rebuilding) == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Reads wait for a rebuild of the catalog. `panorelay status` names the relays that it lacks.

      - alert: NotRecording
        expr: panorelay_recording_refused == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} takes no frames. `panorelay status` says why; mostly a full disk."

      - alert: ArchiveBehind
        # A relay that keeps up has a few seconds of each take waiting.
        expr: panorelay_archive_failing == 1 or panorelay_archive_backlog_bytes > 60 * rate(panorelay_recording_synced_bytes_total[5m]) + 1e9
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Recordings wait on {{ $labels.instance }} for the archive. Nothing is lost, but its disk is filling."

      - alert: DamagedFrames
        expr: increase(panorelay_recording_damaged_frames_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} has damaged frames. They are fetched again; replace it."

      - alert: ViewersRefused
        expr: sum(increase(panorelay_refused_total{reason="full"}[5m])) > 0
        labels: { severity: critical }
        annotations:
          summary: The cluster is full, and refuses new viewers. Add a relay.

      - alert: LittleRoom
        expr: sum(panorelay_room_bytes_per_second) < 0.1 * sum(panorelay_capacity_bytes_per_second)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The cluster will soon refuse new viewers. Add a relay.

      - alert: TilesHeldBack
        expr: avg_over_time(panorelay_short[10m]) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is short of egress or CPU, so pictures are softer."

      - alert: SlowTurns
        expr: >
          sum(rate(panorelay_turn_to_sharp_seconds_bucket{le="0.15"}[10m]))
            / sum(rate(panorelay_turn_to_sharp_seconds_count[10m])) < 0.8
          and sum(increase(panorelay_turn_to_sharp_seconds_count[10m])) > 200
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Only {{ $value | humanizePercentage }} of turns are sharp within 150 ms.

      - alert: EtcdLost
        expr: panorelay_etcd_lost == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot follow etcd. Calls go on, but relays cannot be added."

      - alert: VersionMismatch
        expr: sum(increase(panorelay_refused_total{reason="version"}[15m])) > 10
        labels: { severity: warning }
        annotations:
          summary: Cameras, viewers or relays speak another version of the protocol, and are refused.

      - alert: IngestDown
        expr: up{job="panorelay-ingest"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Frames may wait in its spool."

      - alert: NoIngestHasRoom
        expr: sum(panorelay_ingest_ready) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Every ingest is full or draining, so new cameras are refused.

      - alert: IngestIsNotSaving
        expr: min_over_time(panorelay_ingest_unsaved_frames[5m]) > 150 * panorelay_ingest_live_calls + 150
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has had a backlog of unsaved frames for five minutes."
