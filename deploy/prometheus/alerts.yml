# Example rules for the coordinators' /metrics. Replace "nightly" with the name of your job.
# Only the leader reports jobs, so each rule aggregates over the coordinators.
groups:
  - name: spotline
    rules:
      - alert: SpotlineHasNoLeader
        expr: absent(spotline_leader == 1)
        for: 2m
        annotations:
          summary: No coordinator leads.
      - alert: SpotlineStoreIsUnreachable
        expr: max(spotline_store_reachable) == 0
        for: 2m
        annotations:
          summary: The leader cannot reach the store.
      - alert: SpotlineJobIsStalled
        expr: max by (name, job_id) (spotline_job_stalled) == 1
        for: 10m
        annotations:
          summary: "{{ $labels.name }} is stalled; see spotline status {{ $labels.job_id }}."
      - alert: SpotlineDeadlineIsAtRisk
        expr: max by (name, job_id) (spotline_job_deadline_at_risk) == 1
        for: 10m
        annotations:
          summary: "{{ $labels.name }} is forecast to miss its deadline."
      - alert: SpotlineNightlyJobFailed
        expr: max by (name) (spotline_last_job_failed{name="nightly"}) == 1
        annotations:
          summary: "The last job {{ $labels.name }} failed."
      # The range keeps the value after the cluster has forgotten the job.
      - alert: SpotlineNightlyJobIsOverdue
        expr: absent(time() - max_over_time(spotline_last_success_timestamp_seconds{name="nightly"}[26h]) < 26 * 3600)
        for: 5m
        annotations:
          summary: No job nightly has completed for 26 hours.
