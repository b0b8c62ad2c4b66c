# Scrapes three nodes. See docs/production.md for the files that it names.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: torpor
    scheme: https
    # From `torpor cluster metrics-token`.
    authorization: {credentials_file: metrics.token}
    # Asked for this name, a node shows its certificate as a member.
    tls_config: {ca_file: ca.pem, server_name: torpor.internal}
    static_configs:
      - targets: ["10.0.0.1:3001", "10.0.0.2:3001", "10.0.0.3:3001"]
