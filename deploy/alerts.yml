# Prometheus rules for nodes that are scraped as the job "torpor".
# docs/production.md says what to do about each.
groups:
  - name: torpor
    rules:
      - alert: TorporNodeDown
        expr: up{job="torpor"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot be scraped"}
      - alert: TorporClusterDown
        expr: max by (job) (up{job="torpor"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: No node can be scraped}
      - alert: TorporNodeNotReady
        expr: torpor_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not serve and vote in all its groups"}
      - alert: TorporQuorumLost
        expr: min by (job) (torpor_groups_without_quorum) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} groups have no majority, as every node sees it"}
      - alert: TorporNoLeader
        expr: min by (job) (torpor_groups_without_leader) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} groups have no leader, as every node sees it"}
      - alert: TorporUnderReplicated
        expr: min by (job) (torpor_groups_under_replicated) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} groups lack a replica"}
      - alert: TorporLinkDown
        expr: >-
          torpor_peers_unreached > 0
          or torpor_members_silent > on (job) group_left min by (job) (torpor_members_silent)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has no link to a member that others hear"}
      - alert: TorporNodeSick
        expr: max_over_time(torpor_sick_disk[2m]) > 0
        for: 5m
        labels: {severity: warning, cause: disk}
        annotations: {summary: "{{ $labels.instance }} is sick: its disk syncs slowly"}
      - alert: TorporNodeSick
        expr: max_over_time(torpor_sick_cpu[2m]) > 0
        for: 5m
        labels: {severity: warning, cause: cpu}
        annotations: {summary: "{{ $labels.instance }} is sick: it waits for its processor"}
      - alert: TorporNodeSick
        expr: max_over_time(torpor_sick_network[2m]) > 0
        for: 5m
        labels: {severity: warning, cause: network}
        annotations: {summary: "{{ $labels.instance }} is sick: its packets are lost or late"}
      - alert: TorporLeasesLapsing
        expr: increase(torpor_notes_total{note="LeaseLapsed"}[2m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps losing its route leases"}
      - alert: TorporOverloaded
        expr: >-
          sum by (job) (rate(torpor_calls_total{code="overloaded"}[5m]))
          > 0.01 * sum by (job) (rate(torpor_calls_total[5m]))
        for: 5m
        labels: {severity: warning}
        annotations: {summary: More than 1% of calls are refused as overloaded}
      - alert: TorporHostsDying
        expr: increase(torpor_notes_total{note=~"HostLost|HostKilled"}[15m]) > 2
        labels: {severity: warning}
        annotations: {summary: "Cell hosts keep dying on {{ $labels.instance }}"}
      - alert: TorporCodeMissing
        expr: min_over_time(torpor_components_wanted[30m]) > 0 and delta(torpor_components_wanted[30m]) >= 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} lacks code, and gets no closer"}
      - alert: TorporDiskLow
        expr: torpor_disk_free_bytes < 0.2 * torpor_disk_size_bytes
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B of disk left"}
      - alert: TorporDiskFilling
        expr: predict_linear(torpor_disk_free_bytes[1h], 4 * 3600) < 0 and torpor_disk_free_bytes < 0.4 * torpor_disk_size_bytes
        for: 15m
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.instance }} will be full within four hours"}
      - alert: TorporCertificateExpiring
        expr: torpor_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "A certificate on {{ $labels.instance }} expires within 14 days"}
      - alert: TorporCertificateUnusable
        expr: torpor_certificates_unusable > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot use {{ $value }} of its files of certificates"}
      - alert: TorporLogLinesLost
        expr: increase(torpor_log_lines_lost_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot write all of its log"}
      # Only the node that a backup's command has reached knows of it, and only until that node restarts.
      # So this one looks back until TorporBackupOld has taken over.
      - alert: TorporBackupStalled
        expr: time() - (max(max_over_time(torpor_backup_followed_timestamp_seconds[28h])) > 0) > 300
        labels: {severity: critical}
        annotations: {summary: "The newest continuous backup is {{ $value | humanizeDuration }} old"}
      - alert: TorporBackupOld
        expr: time() - max(max_over_time(torpor_backup_timestamp_seconds[26h])) > 26 * 3600
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "No backup has begun and succeeded for over a day"}
