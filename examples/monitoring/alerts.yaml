# Prometheus alerting rules for a twin cluster whose servers are scraped as job "twin".
groups:
  - name: twin
    rules:
      - alert: TwinNoLeader
        expr: absent(twin_ledger_is_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The ledger has no leader. `twin status` says what each replica waits for."}
      - alert: TwinReplicaUnavailable
        expr: up{job="twin"} == 0 or twin_ledger_has_leader == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Server {{ $labels.instance }} is down, cut off or recovering."}
      - alert: TwinFrequentElections
        expr: max(changes(twin_ledger_term[15m])) > 5
        labels: {severity: warning}
        annotations: {summary: "The ledger keeps electing leaders. Check the servers' disks and network."}
      - alert: TwinDeterminismAlarm
        expr: max(delta(twin_determinism_alarms[1h])) > 0
        labels: {severity: critical}
        annotations: {summary: "A result differed from a saved verdict. `twin status` names the change and the worker."}
      - alert: TwinLedgerLostCommands
        expr: max(twin_ledger_loss_alarms) > 0
        labels: {severity: critical}
        annotations: {summary: "A majority of the servers has started from old disks. All rollouts are halted; see `twin status`."}
      - alert: TwinControllerQuarantined
        expr: max(delta(twin_quarantined_controllers[1h])) > 0
        labels: {severity: critical}
        annotations: {summary: "A controller is nondeterministic. Test it with `twin controller check`."}
      - alert: TwinHarmAfterRollout
        expr: max(twin_outcomes{status="harmed"}) > max(twin_outcomes{status="harmed"} offset 1h)
        labels: {severity: warning}
        annotations: {summary: "A recording shows harm after a completed rollout. `twin outcomes` names it."}
      - alert: TwinNoWorkers
        expr: twin_workers == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No worker is connected, so rehearsals stay queued."}
      - alert: TwinRefusingRehearsals
        expr: sum(rate(twin_refused_rehearsals_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A submitter has filled its share of the queue."}
      - alert: TwinSlowRehearsals
        expr: histogram_quantile(0.99, sum by (le) (rate(twin_rehearsal_duration_seconds_bucket[15m]))) > 30
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The p99 wait is {{ $value | humanizeDuration }}. Add workers."}
      - alert: TwinCertificateExpiring
        expr: twin_expiring_certificates > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} certificates of {{ $labels.instance }} and its clients expire within 30 days."}
      - alert: TwinRecordingAging
        expr: min(twin_recording_age_seconds / twin_recording_max_age_seconds) > 0.6
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The recording is about to be stale. Read the importer's log."}
      - alert: TwinRecordingStale
        expr: min(twin_recording_age_seconds / twin_recording_max_age_seconds) > 1
        labels: {severity: critical}
        annotations: {summary: "The recording is older than max_snapshot_age, so every change needs an approval. Read the importer's log."}
