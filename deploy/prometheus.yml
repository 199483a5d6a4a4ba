# An example Prometheus configuration; see docs/monitoring.md.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  # One job for each cluster, with a name that starts with "snaproll".
  - job_name: snaproll
    # For nodes with --tls-cert, add "scheme: https" and tls_config.
    authorization:
      credentials_file: snaproll.token
    static_configs:
      - targets: [a.example.com:8400, b.example.com:8400, c.example.com:8400]
