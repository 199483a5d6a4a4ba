# Example Prometheus alert rules; see docs/monitoring.md. Each job is one cluster.
groups:
  - name: snaproll-correctness
    rules:
      - alert: SnaprollVerifyMismatch
        # The counter catches a mismatch that another report replaced between two scrapes.
        expr: |
          min by (job) (snaproll_verify_last_success) == 0
          or max by (job) (increase(snaproll_verify_mismatches_total[1h])) > 0
        labels: {severity: critical}
        annotations:
          summary: The rollups differed from a recompute. Tag the snapshot and keep the output of verify.
      - alert: SnaprollVerifyOverdue
        expr: |
          max by (job) (snaproll_ready)
          unless on (job) time() - snaproll_verify_last_timestamp_seconds < 86400
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: No verify has finished for two days, or none ever has.

  - name: snaproll-availability
    rules:
      - alert: SnaprollNodeDown
        expr: up{job=~"snaproll.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The node is down, or the scrape token has expired.
      - alert: SnaprollNodeNotReady
        expr: snaproll_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The node has not caught up (see snaproll_lag_seconds), or cannot write to the lake (see its log).
      - alert: SnaprollNoLeader
        expr: max by (job) (snaproll_has_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Nothing can be committed. Check that the nodes reach the lake.
      - alert: SnaprollAnswersStale
        expr: snaproll_lag_seconds{stage="visible"} > 10
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Answers are over 10 s old. The first stage that lags (log, merge, serve) is the cause.
      - alert: SnaprollRequestsRefused
        expr: |
          sum by (job, request) (
            rate(snaproll_refusals_total{request!="other", code=~"overloaded|unavailable|internal"}[5m])
          ) > 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Over one valid request a second is refused.
      - alert: SnaprollQueriesSlow
        expr: |
          histogram_quantile(0.99, sum by (job, le) (rate(snaproll_query_duration_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Query p99 is over 100 ms. Check the processors of the serving nodes.
      - alert: SnaprollCommitsSlow
        expr: |
          histogram_quantile(0.99, sum by (job, le) (rate(snaproll_commit_duration_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Commit p99 is over 1 s. Check the latency of the lake and the lag.

  - name: snaproll-resources
    rules:
      - alert: SnaprollMergeLagging
        expr: snaproll_lag_seconds{stage="merge"} > 10
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A key bucket of this node lags, so only its other replica keeps answers fresh.
      - alert: SnaprollStoreErrors
        expr: sum by (job, instance) (rate(snaproll_store_errors_total[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Lake operations keep failing. The node's log has the error.
      - alert: SnaprollClockOffset
        expr: abs(snaproll_clock_offset_seconds) > 5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: This node's wall clock differs from the commit time. Check NTP on every node.
      - alert: SnaprollMaintenanceFailing
        expr: sum by (job) (increase(snaproll_maintenance_failures_total[15m])) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: A background job keeps failing, so the lake, the disk or the next restart grows. The failing node's log names the job.
      - alert: SnaprollManyStaleEvents
        # Each of up to two replicas counts a stale event.
        expr: |
          sum by (job) (rate(snaproll_stale_events_total[10m]))
          / clamp_max(count by (job) (snaproll_stale_events_total), 2)
          > 0.1 * max by (job) (rate(snaproll_events_total[10m]))
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Over 10% of the events lose to a stored version. A producer may have reset its versions.
      - alert: SnaprollPinsNearLimit
        expr: max by (job) (snaproll_pins) > 8000
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Each role holds at most 3,000 pins.
      - alert: SnaprollDiskFilling
        expr: predict_linear(snaproll_data_directory_free_bytes[6h], 7 * 86400) < 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: The disk of the key index will be full within a week.
      - alert: SnaprollHeapTooSmall
        expr: snaproll_rollup_bytes > on (job, instance) 0.5 * jvm_memory_max_bytes{area="heap"}
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The rollups take over half of the heap. A node exits when its heap is full.
      - alert: SnaprollRollupDiskFull
        expr: snaproll_rollup_missing_disk_bytes > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The disk lacks the space for the rollups to grow, so events may be refused. Enlarge it, or drop a view.

  - name: snaproll-sources
    rules:
      - alert: SnaprollSourceStopped
        expr: max by (job, source) (snaproll_source_stopped) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: A source is stopped, so totals lack its changes. snaproll status has the cause; correct it, and run snaproll source resync.
      - alert: SnaprollSourceLagging
        expr: min by (job, source) (snaproll_source_lag_seconds unless (snaproll_source_stopped + snaproll_source_copying > 0)) > 60
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A source is over a minute behind, and its database retains the log meanwhile. snaproll status has any error.
      - alert: SnaprollSourceRetainsLog
        expr: max by (job, source) (snaproll_source_retained_log_bytes) > 10e9
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: A database retains over 10 GB of log for a source. Check its free disk space, and its long transactions.

  - name: snaproll-kafka
    rules:
      - alert: SnaprollKafkaPartitionStopped
        expr: snaproll_kafka_stopped_partitions > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A Kafka partition is stopped, so totals lack its events. The node's log has the cause and the position.
      - alert: SnaprollKafkaDeadLetters
        expr: increase(snaproll_kafka_dead_letters_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: Invalid records went to the dead-letter topic. Their snaproll.error header has the cause.
      - alert: SnaprollKafkaFailing
        expr: increase(snaproll_kafka_failures_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Kafka ingest keeps failing. The node's log has the error.
