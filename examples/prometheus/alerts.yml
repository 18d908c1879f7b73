# Alert rules for one cluster whose nodes are scraped as job "wold". See docs/operators/monitoring.md.
groups:
  - name: wold
    rules:
      - alert: WoldNoNodeScraped
        expr: absent(up{job="wold"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No node answers a scrape.
      - alert: WoldShardsWithoutLeader
        expr: sum by (job) (wold_leaders) < max by (job) (wold_shards)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Some shards have no serving leader. Run `wold cluster status`.
      - alert: WoldNodeDown
        expr: up{job="wold"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The node does not answer scrapes. Start or replace it.
      - alert: WoldNodeNotReady
        expr: wold_ready == 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: The node is not ready. Its /ready page states the reason.
      - alert: WoldNodeRestarting
        expr: changes(process_start_time_seconds{job="wold"}[15m]) > 2
        labels: {severity: warning}
        annotations:
          summary: The node restarted more than twice in 15 minutes. Read its log.
      - alert: WoldStorageRefusesWrites
        expr: wold_storage_refuses_writes == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The disk is full, or checkpoints lag. Free space, run `wold table purge`, shorten the stream retention or add nodes.
      - alert: WoldDiskFilling
        # A node refuses writes below its reserve of 512 MiB plus its write buffers.
        expr: predict_linear(wold_disk_free_bytes[6h], 24 * 3600) < 512 * 2^20 + max_over_time(wold_write_buffer_bytes[6h])
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: At the current rate the node refuses writes for lack of disk space within 24 hours.
      - alert: WoldDeletedTablesFillDisk
        expr: wold_deleted_table_bytes > 0 and on (job, instance) ALERTS{alertname=~"WoldStorageRefusesWrites|WoldDiskFilling", alertstate="firing"}
        labels: {severity: warning}
        annotations:
          summary: '`wold table purge` of the deleted tables would free about {{ $value | humanize1024 }}B on this node.'
      - alert: WoldServerErrors
        expr: sum by (job) (rate(wold_requests_total{result="server_error"}[5m])) / sum by (job) (rate(wold_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of requests fail with a server error.
      - alert: WoldThrottling
        expr: sum by (job) (rate(wold_requests_total{result="throttled"}[5m])) / sum by (job) (rate(wold_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of requests are throttled. Add capacity.
      - alert: WoldSlowRequests
        expr: sum by (job) (rate(wold_request_duration_seconds_bucket{le="0.5"}[5m])) / sum by (job) (rate(wold_request_duration_seconds_count[5m])) < 0.99
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of requests take more than 500 ms.
      - alert: WoldItemBlocked
        expr: wold_oldest_mark_seconds > 10
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A pending transaction has blocked an item for more than 10 s.
      - alert: WoldMalformedPeerMessages
        expr: increase(wold_peer_malformed_messages_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The node cannot decode messages of a peer. Read its log.
      - alert: WoldSlowDisk
        expr: rate(wold_wal_sync_seconds_total[3m]) / rate(wold_wal_syncs_total[3m]) > 0.02
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: A sync of the log takes over 20 ms on average. Check or replace the disk.
      - alert: WoldStarvedNode
        expr: avg_over_time(wold_loop_core_wait_ratio[3m]) > 0.25
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: An event loop waits for a core over 25% of the time. Check for other processes or a CPU quota.
      - alert: WoldLossyLink
        expr: avg_over_time(wold_peer_retransmission_ratio[2m]) > 0.0005
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node resends packets to another site. `wold cluster status` names the link.
      - alert: WoldCertificateExpiresSoon
        expr: wold_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate expires within 30 days. Run `wold certificate renew`.
      - alert: WoldCertificateExpiryImminent
        expr: wold_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: critical}
        annotations:
          summary: The certificate expires within 7 days. Run `wold certificate renew`.
      - alert: WoldCertificateReloadFailed
        expr: wold_certificate_reload_failed == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The TLS files on disk are invalid, so the node cannot restart. Read its log.
      - alert: WoldBackupBehind
        expr: min by (job) (wold_backup_lag_seconds) > 60
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The latest restorable time is over a minute old. `wold cluster status` shows the cause.
      - alert: WoldBackupFailing
        expr: max by (job) (max_over_time(wold_backup_failing[2m])) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The runner of the backups keeps failing. `wold cluster status` shows the cause.
      - alert: WoldBackupJobFailed
        expr: time() - max by (job) (wold_backup_last_job_failure_timestamp_seconds > 0) < 3600
        labels: {severity: warning}
        annotations:
          summary: A backup, restore, export or import has failed. Run `wold backups list`.
