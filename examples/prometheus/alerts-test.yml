# Run with: promtool test rules alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: no alert fires below the thresholds
    interval: 1m
    input_series:
      - {series: 'up{job="wold",instance="a0"}', values: '1x30'}
      - {series: 'wold_leaders{job="wold",instance="a0"}', values: '121x30'}
      - {series: 'wold_shards{job="wold",instance="a0"}', values: '121x30'}
      - {series: 'wold_ready{job="wold",instance="a0"}', values: '1x30'}
      - {series: 'process_start_time_seconds{job="wold",instance="a0"}', values: '0x30'}
      - {series: 'wold_storage_refuses_writes{job="wold",instance="a0"}', values: '0x30'}
      - {series: 'wold_deleted_table_bytes{job="wold",instance="a0"}', values: '3221225472x30'}
      - {series: 'wold_disk_free_bytes{job="wold",instance="a0"}', values: '1000000000-150000x30'}
      - {series: 'wold_write_buffer_bytes{job="wold",instance="a0"}', values: '200000000x30'}
      - {series: 'wold_requests_total{result="success",job="wold",instance="a0"}', values: '0+1000x30'}
      - {series: 'wold_requests_total{result="server_error",job="wold",instance="a0"}', values: '0+5x30'}
      - {series: 'wold_requests_total{result="throttled",job="wold",instance="a0"}', values: '0+5x30'}
      - {series: 'wold_request_duration_seconds_bucket{le="0.5",job="wold",instance="a0"}', values: '0+995x30'}
      - {series: 'wold_request_duration_seconds_count{job="wold",instance="a0"}', values: '0+1000x30'}
      - {series: 'wold_oldest_mark_seconds{job="wold",instance="a0"}', values: '1x30'}
      - {series: 'wold_peer_malformed_messages_total{job="wold",instance="a0"}', values: '0x30'}
      - {series: 'wold_peer_retransmission_ratio{job="wold",instance="a0"}', values: '0.0004x30'}
      - {series: 'wold_wal_syncs_total{job="wold",instance="a0"}', values: '0+1000x30'}
      - {series: 'wold_wal_sync_seconds_total{job="wold",instance="a0"}', values: '0+19x30'}
      - {series: 'wold_loop_core_wait_ratio{job="wold",instance="a0"}', values: '0.24x30'}
      - {series: 'wold_certificate_expiry_timestamp_seconds{job="wold",instance="a0"}', values: '2700000x30'}
      - {series: 'wold_backup_lag_seconds{job="wold",instance="a0"}', values: '60x30'}
      - {series: 'wold_backup_failing{job="wold",instance="a0"}', values: '0x30'}
      - {series: 'wold_backup_last_job_failure_timestamp_seconds{job="wold",instance="a0"}', values: '0x30'}
      - {series: 'wold_certificate_reload_failed{job="wold",instance="a0"}', values: '0x30'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
  - name: every alert fires above its threshold
    interval: 1m
    input_series:
      - {series: 'up{job="wold",instance="a0"}', values: '0x30'}
      - {series: 'wold_leaders{job="wold",instance="a0"}', values: '120x30'}
      - {series: 'wold_shards{job="wold",instance="a0"}', values: '121x30'}
      - {series: 'wold_ready{job="wold",instance="a0"}', values: '0x30'}
      - {series: 'process_start_time_seconds{job="wold",instance="a0"}', values: '0+60x30'}
      - {series: 'wold_storage_refuses_writes{job="wold",instance="a0"}', values: '1x30'}
      - {series: 'wold_deleted_table_bytes{job="wold",instance="a0"}', values: '3221225472x30'}
      - {series: 'wold_disk_free_bytes{job="wold",instance="a0"}', values: '1000000000-200000x30'}
      - {series: 'wold_write_buffer_bytes{job="wold",instance="a0"}', values: '200000000x30'}
      - {series: 'wold_requests_total{result="success",job="wold",instance="a0"}', values: '0+1000x30'}
      - {series: 'wold_requests_total{result="server_error",job="wold",instance="a0"}', values: '0+20x30'}
      - {series: 'wold_requests_total{result="throttled",job="wold",instance="a0"}', values: '0+20x30'}
      - {series: 'wold_request_duration_seconds_bucket{le="0.5",job="wold",instance="a0"}', values: '0+980x30'}
      - {series: 'wold_request_duration_seconds_count{job="wold",instance="a0"}', values: '0+1000x30'}
      - {series: 'wold_oldest_mark_seconds{job="wold",instance="a0"}', values: '11x30'}
      - {series: 'wold_peer_malformed_messages_total{job="wold",instance="a0"}', values: '0+1x30'}
      - {series: 'wold_peer_retransmission_ratio{job="wold",instance="a0"}', values: '0.0006x30'}
      - {series: 'wold_wal_syncs_total{job="wold",instance="a0"}', values: '0+1000x30'}
      - {series: 'wold_wal_sync_seconds_total{job="wold",instance="a0"}', values: '0+21x30'}
      - {series: 'wold_loop_core_wait_ratio{job="wold",instance="a0"}', values: '0.26x30'}
      - {series: 'wold_certificate_expiry_timestamp_seconds{job="wold",instance="a0"}', values: '500000x30'}
      - {series: 'wold_backup_lag_seconds{job="wold",instance="a0"}', values: '61x30'}
      - {series: 'wold_backup_failing{job="wold",instance="a0"}', values: '1x30'}
      - {series: 'wold_backup_last_job_failure_timestamp_seconds{job="wold",instance="a0"}', values: '600x30'}
      - {series: 'wold_certificate_reload_failed{job="wold",instance="a0"}', values: '1x30'}
    alert_rule_test:
      - alertname: WoldNoNodeScraped
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No node answers a scrape.
      - alertname: WoldShardsWithoutLeader
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, job: wold}
            exp_annotations:
              summary: Some shards have no serving leader. Run `wold cluster status`.
      - alertname: WoldNodeDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, job: wold, instance: a0}
            exp_annotations:
              summary: The node does not answer scrapes. Start or replace it.
      - alertname: WoldNodeNotReady
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, job: wold, instance: a0}
            exp_annotations:
              summary: The node is not ready. Its /ready page states the reason.
      - alertname: WoldNodeRestarting
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, job: wold, instance: a0}
            exp_annotations:
              summary: The node restarted more than twice in 15 minutes. Read its log.
      - alertname: WoldStorageRefusesWrites
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, job: wold, instance: a0}
            exp_annotations:
              summary: The disk is full, or checkpoints lag. Free space, run `wold table purge`, shorten the stream retention or add nodes.
      - alertname: WoldDiskFilling
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, job: wold, instance: a0}
            exp_annotations:
              summary: At the current rate the node refuses writes for lack of disk space within 24 hours.
      - alertname: WoldDeletedTablesFillDisk
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, job: wold, instance: a0}
            exp_annotations:
              summary: '`wold table purge` of the deleted tables would free about 3GiB on this node.'
      - alertname: WoldServerErrors
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, job: wold}
            exp_annotations:
              summary: Over 1% of requests fail with a server error.
      - alertname: WoldThrottling
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, job: wold}
            exp_annotations:
              summary: Over 1% of requests are throttled. Add capacity.
      - alertname: WoldSlowRequests
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, job: wold}
            exp_annotations:
              summary: Over 1% of requests take more than 500 ms.
      - alertname: WoldItemBlocked
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, job: wold, instance: a0}
            exp_annotations:
              summary: A pending transaction has blocked an item for more than 10 s.
      - alertname: WoldMalformedPeerMessages
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, job: wold, instance: a0}
            exp_annotations:
              summary: The node cannot decode messages of a peer. Read its log.
      - alertname: WoldSlowDisk
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, job: wold, instance: a0}
            exp_annotations:
              summary: A sync of the log takes over 20 ms on average. Check or replace the disk.
      - alertname: WoldStarvedNode
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, job: wold, instance: a0}
            exp_annotations:
              summary: An event loop waits for a core over 25% of the time. Check for other processes or a CPU quota.
      - alertname: WoldLossyLink
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, job: wold, instance: a0}
            exp_annotations:
              summary: The node resends packets to another site. `wold cluster status` names the link.
      - alertname: WoldCertificateExpiresSoon
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, job: wold, instance: a0}
            exp_annotations:
              summary: The certificate expires within 30 days. Run `wold certificate renew`.
      - alertname: WoldCertificateExpiryImminent
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, job: wold, instance: a0}
            exp_annotations:
              summary: The certificate expires within 7 days. Run `wold certificate renew`.
      - alertname: WoldCertificateReloadFailed
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, job: wold, instance: a0}
            exp_annotations:
              summary: The TLS files on disk are invalid, so the node cannot restart. Read its log.
      - alertname: WoldBackupBehind
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, job: wold}
            exp_annotations:
              summary: The latest restorable time is over a minute old. `wold cluster status` shows the cause.
      - alertname: WoldBackupFailing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, job: wold}
            exp_annotations:
              summary: The runner of the backups keeps failing. `wold cluster status` shows the cause.
      - alertname: WoldBackupJobFailed
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, job: wold}
            exp_annotations:
              summary: A backup, restore, export or import has failed. Run `wold backups list`.
