global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: fedfence-ledger
    static_configs:
      - targets: [a.example:9400, b.example:9400, c.example:9400]
  - job_name: fedfence-aggregator
    static_configs:
      - targets: [a.example:9410, b.example:9410, c.example:9410]
  - job_name: fedfence-gateway
    static_configs:
      - targets: [] # One HOST:9420 per gateway.
