# For `promtool test rules`. Each alert is inactive at the first time and fires at the second.
rule_files:
  - ../../../../deploy/alerts.yml

tests:
  # A mismatch that no scrape saw as the last result.
  - interval: 1m
    input_series:
      - series: 'snaproll_verify_last_success{job="snaproll", instance="a"}'
        values: 1x100
      - series: 'snaproll_verify_mismatches_total{job="snaproll", instance="a"}'
        values: 0x10 1x90
    alert_rule_test:
      - {eval_time: 5m, alertname: SnaprollVerifyMismatch}
      - eval_time: 20m
        alertname: SnaprollVerifyMismatch
        exp_alerts:
          - exp_labels: {job: snaproll, severity: critical}
            exp_annotations:
              summary: The rollups differed from a recompute. Tag the snapshot and keep the output of verify.

  # A mismatch that is still the last result.
  - interval: 1m
    input_series:
      - series: 'snaproll_verify_last_success{job="snaproll", instance="a"}'
        values: 1x10 0x100
    alert_rule_test:
      - {eval_time: 5m, alertname: SnaprollVerifyMismatch}
      - eval_time: 100m
        alertname: SnaprollVerifyMismatch
        exp_alerts:
          - exp_labels: {job: snaproll, severity: critical}
            exp_annotations:
              summary: The rollups differed from a recompute. Tag the snapshot and keep the output of verify.

  - interval: 5m
    input_series:
      - series: 'snaproll_ready{job="snaproll", instance="a"}'
        values: 1x600
      - series: 'snaproll_verify_last_timestamp_seconds{job="snaproll", instance="a"}'
        values: 0x600
    alert_rule_test:
      - {eval_time: 47h, alertname: SnaprollVerifyOverdue}
      - eval_time: 49h
        alertname: SnaprollVerifyOverdue
        exp_alerts:
          - exp_labels: {job: snaproll, severity: warning}
            exp_annotations:
              summary: No verify has finished for two days, or none ever has.

  # No report ever.
  - interval: 5m
    input_series:
      - series: 'snaproll_ready{job="snaproll", instance="a"}'
        values: 1x300
    alert_rule_test:
      - {eval_time: 23h, alertname: SnaprollVerifyOverdue}
      - eval_time: 25h
        alertname: SnaprollVerifyOverdue
        exp_alerts:
          - exp_labels: {job: snaproll, severity: warning}
            exp_annotations:
              summary: No verify has finished for two days, or none ever has.

  - interval: 1m
    input_series:
      - series: 'up{job="snaproll", instance="a"}'
        values: 1x5 0x5
      - series: 'up{job="other", instance="a"}'
        values: 0x11
    alert_rule_test:
      - {eval_time: 5m, alertname: SnaprollNodeDown}
      - eval_time: 9m
        alertname: SnaprollNodeDown
        exp_alerts:
          - exp_labels: {job: snaproll, instance: a, severity: warning}
            exp_annotations:
              summary: The node is down, or the scrape token has expired.

  - interval: 1m
    input_series:
      - series: 'snaproll_ready{job="snaproll", instance="a"}'
        values: 0x5 1x5 0x15
    alert_rule_test:
      - {eval_time: 12m, alertname: SnaprollNodeNotReady}
      - eval_time: 25m
        alertname: SnaprollNodeNotReady
        exp_alerts:
          - exp_labels: {job: snaproll, instance: a, severity: warning}
            exp_annotations:
              summary: The node has not caught up (see snaproll_lag_seconds), or cannot write to the lake (see its log).

  - interval: 1m
    input_series:
      - series: 'snaproll_has_leader{job="snaproll", instance="a"}'
        values: 0x10
      - series: 'snaproll_has_leader{job="snaproll", instance="b"}'
        values: 1x4 0x5
    alert_rule_test:
      - {eval_time: 4m, alertname: SnaprollNoLeader}
      - eval_time: 8m
        alertname: SnaprollNoLeader
        exp_alerts:
          - exp_labels: {job: snaproll, severity: critical}
            exp_annotations:
              summary: Nothing can be committed. Check that the nodes reach the lake.

  - interval: 1m
    input_series:
      - series: 'snaproll_lag_seconds{job="snaproll", instance="a", stage="visible"}'
        values: 0.1x5 60+60x5
    alert_rule_test:
      - {eval_time: 5m, alertname: SnaprollAnswersStale}
      - eval_time: 9m
        alertname: SnaprollAnswersStale
        exp_alerts:
          - exp_labels: {job: snaproll, instance: a, stage: visible, severity: critical}
            exp_annotations:
              summary: Answers are over 10 s old. The first stage that lags (log, merge, serve) is the cause.

  # A client's own errors do not count.
  - interval: 1m
    input_series:
      - series: 'snaproll_refusals_total{job="snaproll", instance="a", request="query", code="invalid_request"}'
        values: 0+600x40
      - series: 'snaproll_refusals_total{job="snaproll", instance="a", request="query", code="overloaded"}'
        values: 0x20 0+600x20
    alert_rule_test:
      - {eval_time: 19m, alertname: SnaprollRequestsRefused}
      - eval_time: 35m
        alertname: SnaprollRequestsRefused
        exp_alerts:
          - exp_labels: {job: snaproll, request: query, severity: critical}
            exp_annotations:
              summary: Over one valid request a second is refused.

  - interval: 1m
    input_series:
      - series: 'snaproll_query_duration_seconds_bucket{job="snaproll", instance="a", le="0.1"}'
        values: 0+100x40 4090+90x40
      - series: 'snaproll_query_duration_seconds_bucket{job="snaproll", instance="a", le="0.25"}'
        values: 0+100x81
      - series: 'snaproll_query_duration_seconds_bucket{job="snaproll", instance="a", le="+Inf"}'
        values: 0+100x81
    alert_rule_test:
      - {eval_time: 39m, alertname: SnaprollQueriesSlow}
      - eval_time: 60m
        alertname: SnaprollQueriesSlow
        exp_alerts:
          - exp_labels: {job: snaproll, severity: warning}
            exp_annotations:
              summary: Query p99 is over 100 ms. Check the processors of the serving nodes.

  - interval: 1m
    input_series:
      - series: 'snaproll_commit_duration_seconds_bucket{job="snaproll", instance="a", le="1.0"}'
        values: 0+100x40 4090+90x40
      - series: 'snaproll_commit_duration_seconds_bucket{job="snaproll", instance="a", le="2.5"}'
        values: 0+100x81
      - series: 'snaproll_commit_duration_seconds_bucket{job="snaproll", instance="a", le="+Inf"}'
        values: 0+100x81
    alert_rule_test:
      - {eval_time: 39m, alertname: SnaprollCommitsSlow}
      - eval_time: 60m
        alertname: SnaprollCommitsSlow
        exp_alerts:
          - exp_labels: {job: snaproll, severity: warning}
            exp_annotations:
              summary: Commit p99 is over 1 s. Check the latency of the lake and the lag.

  - interval: 1m
    input_series:
      - series: 'snaproll_lag_seconds{job="snaproll", instance="a", stage="merge"}'
        values: 0.1x15 60x15
    alert_rule_test:
      - {eval_time: 15m, alertname: SnaprollMergeLagging}
      - eval_time: 30m
        alertname: SnaprollMergeLagging
        exp_alerts:
          - exp_labels: {job: snaproll, instance: a, stage: merge, severity: warning}
            exp_annotations:
              summary: A key bucket of this node lags, so only its other replica keeps answers fresh.

  # One error does not count.
  - interval: 1m
    input_series:
      - series: 'snaproll_store_errors_total{job="snaproll", instance="a", operation="get"}'
        values: 0 1x15 2+5x15
    alert_rule_test:
      - {eval_time: 7m, alertname: SnaprollStoreErrors}
      - eval_time: 28m
        alertname: SnaprollStoreErrors
        exp_alerts:
          - exp_labels: {job: snaproll, instance: a, severity: warning}
            exp_annotations:
              summary: Lake operations keep failing. The node's log has the error.

  # One failure does not count.
  - interval: 1m
    input_series:
      - series: 'snaproll_maintenance_failures_total{job="snaproll", instance="a"}'
        values: 0 1x40 2+6x40
    alert_rule_test:
      - {eval_time: 33m, alertname: SnaprollMaintenanceFailing}
      - eval_time: 78m
        alertname: SnaprollMaintenanceFailing
        exp_alerts:
          - exp_labels: {job: snaproll, severity: warning}
            exp_annotations:
              summary: A background job keeps failing, so the lake, the disk or the next restart grows. The failing node's log names the job.

  # 9% and then 12%, on three merge nodes.
  - interval: 1m
    input_series:
      - series: 'snaproll_events_total{job="snaproll", instance="a"}'
        values: 0+100x121
      - series: 'snaproll_stale_events_total{job="snaproll", instance="a"}'
        values: 0+6x60 368+8x60
      - series: 'snaproll_stale_events_total{job="snaproll", instance="b"}'
        values: 0+6x60 368+8x60
      - series: 'snaproll_stale_events_total{job="snaproll", instance="c"}'
        values: 0+6x60 368+8x60
    alert_rule_test:
      - {eval_time: 59m, alertname: SnaprollManyStaleEvents}
      - eval_time: 115m
        alertname: SnaprollManyStaleEvents
        exp_alerts:
          - exp_labels: {job: snaproll, severity: warning}
            exp_annotations:
              summary: Over 10% of the events lose to a stored version. A producer may have reset its versions.

  - interval: 1m
    input_series:
      - series: 'snaproll_pins{job="snaproll", instance="a"}'
        values: 7000x15 9000x15
    alert_rule_test:
      - {eval_time: 15m, alertname: SnaprollPinsNearLimit}
      - eval_time: 30m
        alertname: SnaprollPinsNearLimit
        exp_alerts:
          - exp_labels: {job: snaproll, severity: warning}
            exp_annotations:
              summary: Each role holds at most 3,000 pins.

  - interval: 5m
    input_series:
      - series: 'snaproll_data_directory_free_bytes{job="snaproll", instance="a"}'
        values: 10000-1x100 9900-20x150
    alert_rule_test:
      - {eval_time: 8h, alertname: SnaprollDiskFilling}
      - eval_time: 20h
        alertname: SnaprollDiskFilling
        exp_alerts:
          - exp_labels: {job: snaproll, instance: a, severity: warning}
            exp_annotations:
              summary: The disk of the key index will be full within a week.

  - interval: 1m
    input_series:
      - series: 'snaproll_rollup_bytes{job="snaproll", instance="a"}'
        values: 400x40 600x40
      - series: 'jvm_memory_max_bytes{job="snaproll", instance="a", area="heap"}'
        values: 1000x81
      - series: 'jvm_memory_max_bytes{job="snaproll", instance="a", area="nonheap"}'
        values: -1x81
    alert_rule_test:
      - {eval_time: 40m, alertname: SnaprollHeapTooSmall}
      - eval_time: 80m
        alertname: SnaprollHeapTooSmall
        exp_alerts:
          - exp_labels: {job: snaproll, instance: a, severity: warning}
            exp_annotations:
              summary: The rollups take over half of the heap. A node exits when its heap is full.

  - interval: 1m
    input_series:
      - series: 'snaproll_rollup_missing_disk_bytes{job="snaproll", instance="a"}'
        values: 0x10 1000x10
    alert_rule_test:
      - {eval_time: 10m, alertname: SnaprollRollupDiskFull}
      - eval_time: 13m
        alertname: SnaprollRollupDiskFull
        exp_alerts:
          - exp_labels: {job: snaproll, instance: a, severity: critical}
            exp_annotations:
              summary: The disk lacks the space for the rollups to grow, so events may be refused. Enlarge it, or drop a view.

  - interval: 1m
    input_series:
      - series: 'snaproll_kafka_stopped_partitions{job="snaproll", instance="a"}'
        values: 0x10 1x10
    alert_rule_test:
      - {eval_time: 9m, alertname: SnaprollKafkaPartitionStopped}
      - eval_time: 12m
        alertname: SnaprollKafkaPartitionStopped
        exp_alerts:
          - exp_labels: {job: snaproll, instance: a, severity: critical}
            exp_annotations:
              summary: A Kafka partition is stopped, so totals lack its events. The node's log has the cause and the position.

  - interval: 1m
    input_series:
      - series: 'snaproll_kafka_dead_letters_total{job="snaproll", instance="a"}'
        values: 0x10 3x10
    alert_rule_test:
      - {eval_time: 9m, alertname: SnaprollKafkaDeadLetters}
      - eval_time: 12m
        alertname: SnaprollKafkaDeadLetters
        exp_alerts:
          - exp_labels: {job: snaproll, instance: a, severity: warning}
            exp_annotations:
              summary: Invalid records went to the dead-letter topic. Their snaproll.error header has the cause.

  - interval: 1m
    input_series:
      - series: 'snaproll_kafka_failures_total{job="snaproll", instance="a"}'
        values: 0x10 1+1x20
    alert_rule_test:
      - {eval_time: 9m, alertname: SnaprollKafkaFailing}
      - eval_time: 25m
        alertname: SnaprollKafkaFailing
        exp_alerts:
          - exp_labels: {job: snaproll, instance: a, severity: warning}
            exp_annotations:
              summary: Kafka ingest keeps failing. The node's log has the error.

  - interval: 1m
    input_series:
      - series: 'snaproll_clock_offset_seconds{job="snaproll", instance="a"}'
        values: 1x10 -60x10
    alert_rule_test:
      - {eval_time: 9m, alertname: SnaprollClockOffset}
      - eval_time: 15m
        alertname: SnaprollClockOffset
        exp_alerts:
          - exp_labels: {job: snaproll, instance: a, severity: warning}
            exp_annotations:
              summary: This node's wall clock differs from the commit time. Check NTP on every node.
