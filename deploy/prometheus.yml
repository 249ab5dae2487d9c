# Scrapes every node. Make the key with: freshet keys create prometheus --role monitor
rule_files: [alerts.yml]
scrape_configs:
  - job_name: freshet
    scrape_interval: 15s
    scheme: https
    tls_config: {ca_file: ca.pem}
    authorization: {credentials_file: prometheus.key}
    static_configs:
      - targets: [a.example:7400, b.example:7400, c.example:7400]
