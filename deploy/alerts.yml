# Prometheus alert rules for a job named chanmesh-coordinator that scrapes every replica.
# Only the leader exports the metrics about epochs and members. Runbook: docs/operations.md.
groups:
  - name: chanmesh
    rules:
      - alert: ChanmeshNoLeader
        expr: absent(chanmesh_coordinator_is_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No replica leads, so no epoch is decided. Check the replicas and etcd's quorum.
      - alert: ChanmeshReplicaDown
        expr: up{job="chanmesh-coordinator"} == 0 or chanmesh_coordinator_has_leader == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or reaches no leader."
      - alert: ChanmeshFrequentElections
        expr: sum(increase(chanmesh_coordinator_elections_total[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: The leader keeps changing. Check the registry's disks and the replicas' logs.
      - alert: ChanmeshReplicaRestarts
        expr: changes(process_start_time_seconds{job="chanmesh-coordinator"}[15m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps restarting. Check its log."
      - alert: ChanmeshPartialEpoch
        expr: max(chanmesh_coordinator_is_unsatisfiable) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Epochs leave out refuted revisions. `chanmesh cooperative changes --state refuted` names the owners.
      - alert: ChanmeshSlowAttempt
        expr: max(chanmesh_coordinator_attempt_age_seconds) > 600
        labels: {severity: warning}
        annotations:
          summary: An attempt has been open for more than ten minutes. Run `chanmesh cooperative attempts`.
      - alert: ChanmeshNightlyMissed
        expr: >-
          time() - max(chanmesh_coordinator_last_nightly_timestamp_seconds) > 26 * 3600
          and count(chanmesh_coordinator_next_nightly_timestamp_seconds) > 0
        labels: {severity: critical}
        annotations:
          summary: No nightly run was decided in the last 26 hours.
      - alert: ChanmeshNightlyNeverDecided
        expr: >-
          count(chanmesh_coordinator_next_nightly_timestamp_seconds)
          unless count(chanmesh_coordinator_last_nightly_timestamp_seconds)
        for: 26h
        labels: {severity: critical}
        annotations:
          summary: A nightly run is scheduled, but this registry has never decided one.
      - alert: ChanmeshChangesHeld
        expr: max by (state) (chanmesh_coordinator_change_age_seconds{state!="refuted"}) > 1800
        labels: {severity: warning}
        annotations:
          summary: "A revision that was saved over 30 minutes ago is {{ $labels.state }}. Run `chanmesh cooperative changes`."
      - alert: ChanmeshMemberUnavailable
        expr: max(chanmesh_coordinator_unavailable_members) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: A connected agent cannot write, or has lost its data. `chanmesh cooperative status` names it.
      - alert: ChanmeshUnreportedMembers
        expr: max(chanmesh_coordinator_unreported_names) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Members have not reported since a cold start, so their neighbours are incomplete. `chanmesh cooperative status` gives the remedy.
      - alert: ChanmeshReplicaOutdated
        expr: max(chanmesh_coordinator_outdated_replicas) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A replica has another protocol version than the leader. `chanmesh cooperative status` names its host.
      - alert: ChanmeshManyOffline
        expr: max(chanmesh_coordinator_offline_members / chanmesh_coordinator_members) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: More than 5% of the members are offline.
      - alert: ChanmeshMemberRefused
        expr: max by (condition) (chanmesh_coordinator_member_conditions{condition=~"expired|outdated"}) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Members cannot connect. Run `chanmesh cooperative members --condition {{ $labels.condition }}`."
      - alert: ChanmeshMemberInactive
        expr: max by (condition) (chanmesh_coordinator_member_conditions{condition=~"expiring|never_started"}) > 0
        for: 24h
        labels: {severity: warning}
        annotations:
          summary: "Agents must be started. Run `chanmesh cooperative members --condition {{ $labels.condition }}`."
      - alert: ChanmeshOutsideBandPlan
        expr: max by (condition) (chanmesh_coordinator_member_conditions{condition=~"outside_band_plan|old_band_plan"}) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Members may transmit on withdrawn channels. Run `chanmesh cooperative members --condition {{ $labels.condition }}`."
      - alert: ChanmeshRetuningOverdue
        expr: time() - min(chanmesh_coordinator_overdue_retuning_timestamp_seconds > 0) > 3600
        labels: {severity: warning}
        annotations:
          summary: A shared cell has not left its old channel for over an hour. `chanmesh cooperative status` names the members.
      - alert: ChanmeshRotationUnfinished
        expr: max(chanmesh_coordinator_is_rotating_authority) == 1
        for: 14d
        labels: {severity: warning}
        annotations:
          summary: The old certificate authority is still trusted. `chanmesh cooperative rotate-ca` says who needs it.
      - alert: ChanmeshAuthorityExpiring
        expr: max(chanmesh_coordinator_authority_expiry_timestamp_seconds) - time() < 400 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate authority expires within 400 days. Run `chanmesh cooperative rotate-ca start`.
