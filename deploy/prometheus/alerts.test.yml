# promtool test rules alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: a paused operator that is repairing a few files
    interval: 1m
    input_series:
      - {series: 'up{job="duet"}', values: 1x30}
      - {series: 'duet_is_primary{job="duet"}', values: 1x30}
      - {series: 'duet_is_peer_reachable{job="duet"}', values: 1x30}
      - {series: 'duet_is_accepting_uploads{job="duet"}', values: 0x30}
      - {series: 'duet_is_paused{job="duet"}', values: 1x30}
      - {series: 'duet_open_round{job="duet"}', values: 1+1x30}
      - {series: 'duet_published_version{job="duet"}', values: 0+1x30}
      - {series: 'duet_underreplicated_blobs{job="duet"}', values: 0x25 3x4}
      - {series: 'duet_unavailable_blobs{job="duet"}', values: 0x25 3x4}
      - {series: 'duet_has_space{job="duet"}', values: 1x30}
      - {series: 'duet_corrupt_blobs_total{job="duet"}', values: 0x30}
      - {series: 'duet_guard_failed_rows_total{job="duet"}', values: 0x30}
      - {series: 'duet_guard_suspect_rows_total{job="duet"}', values: 0x30}
      - {series: 'duet_loaded_version{job="duet"}', values: 0+1x30}
      - {series: 'duet_credential_expiry_timestamp_seconds{job="duet"}', values: 9000000x30}
      - {series: 'duet_undeleted_key_age_seconds{job="duet"}', values: 1209600x30}
      - {series: 'duet_rounds_per_epoch{job="duet"}', values: 200x30}
      - {series: 'duet_observed_rounds_per_epoch{job="duet"}', values: 0x30}
      - {series: 'duet_hit_rate_drop{job="duet"}', values: 0.02x20 0.1x9}
      - {series: 'duet_request_duration_seconds_bucket{job="duet", le="1"}', values: 0+60x30}
      - {series: 'duet_request_duration_seconds_bucket{job="duet", le="8"}', values: 0+60x30}
      - {series: 'duet_request_duration_seconds_bucket{job="duet", le="+Inf"}', values: 0+60x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: []
  - name: an operator with every fault but a missing primary
    interval: 1m
    input_series:
      - {series: 'up{job="duet"}', values: 0x30}
      - {series: 'duet_is_primary{job="duet"}', values: 1x30}
      - {series: 'duet_is_impaired{job="duet"}', values: 1x30}
      - {series: 'duet_is_peer_reachable{job="duet"}', values: 0x30}
      - {series: 'duet_is_accepting_uploads{job="duet"}', values: 0x30}
      - {series: 'duet_is_paused{job="duet"}', values: 0x30}
      - {series: 'duet_open_round{job="duet"}', values: 6x30}
      - {series: 'duet_published_version{job="duet"}', values: 5x30}
      - {series: 'duet_underreplicated_blobs{job="duet"}', values: 3x30}
      - {series: 'duet_unavailable_blobs{job="duet"}', values: 3x30}
      - {series: 'duet_has_disagreement{job="duet"}', values: 1x30}
      - {series: 'duet_has_space{job="duet"}', values: 0x30}
      - {series: 'duet_worker_fault{job="duet", worker="a:1", reason="slow_disk", cordoned="true"}', values: 1x30}
      - {series: 'duet_worker_fault{job="duet", worker="b:1", reason="stalled", cordoned="false"}', values: 1x30}
      - {series: 'duet_faulty_links{job="duet"}', values: 1x30}
      - {series: 'duet_corrupt_blobs_total{job="duet"}', values: 0x10 1x19}
      - {series: 'duet_guard_failed_rows_total{job="duet"}', values: 0x10 1x19}
      - {series: 'duet_guard_suspect_rows_total{job="duet"}', values: 0x10 1x19}
      - {series: 'duet_loaded_version{job="duet"}', values: 3x30}
      - {series: 'duet_credential_expiry_timestamp_seconds{job="duet"}', values: 900000x30}
      - {series: 'duet_undeleted_key_age_seconds{job="duet"}', values: 1296000x30}
      - {series: 'duet_rounds_per_epoch{job="duet"}', values: 200x30}
      - {series: 'duet_observed_rounds_per_epoch{job="duet"}', values: 401x30}
      - {series: 'duet_hit_rate_drop{job="duet"}', values: 0x10 0.04x19}
      - {series: 'duet_request_duration_seconds_bucket{job="duet", le="1"}', values: 0+30x30}
      - {series: 'duet_request_duration_seconds_bucket{job="duet", le="8"}', values: 0+60x30}
      - {series: 'duet_request_duration_seconds_bucket{job="duet", le="+Inf"}', values: 0+60x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="DuetNodeDown"}', value: 1}
          - {labels: '{alertname="DuetCoordinatorImpaired"}', value: 1}
          - {labels: '{alertname="DuetPeerUnreachable"}', value: 1}
          - {labels: '{alertname="DuetUploadsRefused"}', value: 1}
          - {labels: '{alertname="DuetPublicationStalled"}', value: 1}
          - {labels: '{alertname="DuetWorkerCordoned"}', value: 1}
          - {labels: '{alertname="DuetFaultyWorkerNeeded"}', value: 1}
          - {labels: '{alertname="DuetLinkBroken"}', value: 1}
          - {labels: '{alertname="DuetCopiesMissing"}', value: 1}
          - {labels: '{alertname="DuetFilesUnavailable"}', value: 1}
          - {labels: '{alertname="DuetResultsDisagree"}', value: 1}
          - {labels: '{alertname="DuetDiskFull"}', value: 1}
          - {labels: '{alertname="DuetCorruptFiles"}', value: 1}
          - {labels: '{alertname="DuetImplausibleUpdates"}', value: 1}
          - {labels: '{alertname="DuetSuspectRows"}', value: 1}
          - {labels: '{alertname="DuetWorkerBehind"}', value: 1}
          - {labels: '{alertname="DuetSlowRequests"}', value: 1}
          - {labels: '{alertname="DuetCredentialExpiring"}', value: 1}
          - {labels: '{alertname="DuetRoundsPerEpochWrong"}', value: 1}
          - {labels: '{alertname="DuetHitRateDropped"}', value: 1}
          - {labels: '{alertname="DuetExpiredKeysNotDeleted"}', value: 1}
  - name: an epoch is shorter than half of its parameter at one of two operators
    interval: 1m
    input_series:
      - {series: 'duet_rounds_per_epoch{job="duet-leader"}', values: 200x30}
      - {series: 'duet_observed_rounds_per_epoch{job="duet-leader"}', values: 80x30}
      - {series: 'duet_rounds_per_epoch{job="duet-helper"}', values: 200x30}
      - {series: 'duet_observed_rounds_per_epoch{job="duet-helper"}', values: 100x30}
    alert_rule_test:
      - alertname: DuetRoundsPerEpochWrong
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: duet-leader, severity: warning}
            exp_annotations: {summary: "The observed rounds per epoch are 0.4 times rounds_per_epoch."}
  - name: an operator with no primary
    interval: 1m
    input_series:
      - {series: 'up{job="duet"}', values: 1x30}
      - {series: 'duet_is_primary{job="duet"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="DuetNoPrimary"}', value: 1}
  - name: one of two operators loses every coordinator
    interval: 1m
    input_series:
      - {series: 'up{job="duet-leader", instance="coordinator"}', values: 1x10 0x19}
      - {series: 'up{job="duet-leader", instance="worker"}', values: 1x30}
      - {series: 'duet_is_primary{job="duet-leader", instance="coordinator"}', values: 1x10 stale}
      - {series: 'up{job="duet-helper", instance="coordinator"}', values: 1x30}
      - {series: 'duet_is_primary{job="duet-helper", instance="coordinator"}', values: 1x30}
    alert_rule_test:
      - {alertname: DuetNoPrimary, eval_time: 10m, exp_alerts: []}
      - alertname: DuetNoPrimary
        eval_time: 13m
        exp_alerts:
          - exp_labels: {job: duet-leader, severity: critical}
            exp_annotations: {summary: "No coordinator is the primary."}
  - name: every node leaves service discovery
    interval: 1m
    input_series:
      - {series: 'up{job="duet"}', values: 1x10 stale}
      - {series: 'duet_is_primary{job="duet"}', values: 1x10 stale}
    alert_rule_test:
      - {alertname: DuetNoTargets, eval_time: 10m, exp_alerts: []}
      - alertname: DuetNoTargets
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Service discovery finds no node."}
