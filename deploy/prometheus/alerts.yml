# One job is one operator. docs/reference/monitoring.md says what to do about each alert.
groups:
  - name: duet
    rules:
      - alert: DuetNodeDown
        expr: up{job=~"duet.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: DuetNoPrimary
        # A coordinator that is down has no series, whereas `up` remains for every target.
        expr: >-
          group by (job) (up{job=~"duet.*"} or duet_is_primary)
          unless max by (job) (duet_is_primary) == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No coordinator is the primary."}
      - alert: DuetNoTargets
        expr: absent(up{job=~"duet.*"})
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Service discovery finds no node."}
      - alert: DuetCoordinatorImpaired
        expr: duet_is_impaired == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} could not serve as the primary."}
      - alert: DuetPeerUnreachable
        expr: max by (job) (duet_is_primary - duet_is_peer_reachable) == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The other operator is unreachable."}
      - alert: DuetUploadsRefused
        expr: max by (job) (duet_is_primary - duet_is_accepting_uploads - duet_is_paused) == 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Uploads are refused, and this operator has not paused the rounds."}
      - alert: DuetPublicationStalled
        expr: >-
          max by (job) (duet_open_round) > max by (job) (duet_published_version)
          and max by (job) (changes(duet_published_version[5m])) == 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "A sealed round is not being published."}
      - alert: DuetWorkerCordoned
        expr: max by (job, worker, reason) (duet_worker_fault{cordoned="true"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.worker }} is cordoned: {{ $labels.reason }}."}
      - alert: DuetFaultyWorkerNeeded
        expr: max by (job, worker, reason) (duet_worker_fault{cordoned="false"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.worker }} has the fault {{ $labels.reason }}, and no worker can replace it."}
      - alert: DuetLinkBroken
        expr: duet_faulty_links > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot call {{ $value }} workers directly."}
      - alert: DuetResultsDisagree
        expr: max by (job) (duet_has_disagreement) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The next version waits, because no two computations of it agree."}
      - alert: DuetCopiesMissing
        expr: max by (job) (duet_underreplicated_blobs) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} files lack copies."}
      - alert: DuetFilesUnavailable
        expr: max by (job) (duet_unavailable_blobs) > 0
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} retained files are on no running worker."}
      - alert: DuetDiskFull
        expr: duet_has_space == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has no room for uploads."}
      - alert: DuetCorruptFiles
        expr: increase(duet_corrupt_blobs_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has found corrupt files."}
      - alert: DuetImplausibleUpdates
        expr: sum by (job) (increase(duet_guard_failed_rows_total[1h])) > 0
        labels: {severity: warning}
        annotations: {summary: "Rows have failed the plausibility guard."}
      - alert: DuetSuspectRows
        expr: increase(duet_guard_suspect_rows_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "Rows keep an unusual change. The log of {{ $labels.instance }} names them, and the version to restore."}
      - alert: DuetWorkerBehind
        expr: duet_loaded_version + 1 < on (job) group_left () max by (job) (duet_published_version)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not load new versions."}
      - alert: DuetSlowRequests
        expr: histogram_quantile(0.99, sum by (job, kind, le) (rate(duet_request_duration_seconds_bucket[5m]))) > 3
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The 99th percentile of {{ $labels.kind }} latency is above 3 s."}
      - alert: DuetCredentialExpiring
        expr: duet_credential_expiry_timestamp_seconds - time() < 21 * 24 * 3600
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 21 days."}
      - alert: DuetRoundsPerEpochWrong
        # A coordinator that has not measured yet reports 0.
        expr: >-
          max by (job) (duet_observed_rounds_per_epoch / duet_rounds_per_epoch) > 2
          or 0 < max by (job) (duet_observed_rounds_per_epoch / duet_rounds_per_epoch) < 0.5
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The observed rounds per epoch are {{ $value | printf `%.1f` }} times rounds_per_epoch."}
      - alert: DuetHitRateDropped
        expr: max by (job) (duet_hit_rate_drop) > 0.03
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The hit rate is at least {{ $value | printf `%.2f` }} below its best recent value."}
      - alert: DuetExpiredKeysNotDeleted
        expr: duet_undeleted_key_age_seconds > 14 * 24 * 3600
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The root.key of {{ $labels.instance }} opens the uploads of more than 14 days."}
