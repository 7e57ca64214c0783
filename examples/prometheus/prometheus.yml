global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: godwit
    static_configs:
      # Each node's monitoring.address.
      - targets: ["127.0.0.1:4459"]
