global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: pagelayer
    scheme: https
    tls_config: &tls
      ca_file: /etc/pagelayer/ca.pem
    authorization: &authorization
      # pagelayer token create prometheus --role reader > /etc/pagelayer/prometheus.token
      credentials_file: /etc/pagelayer/prometheus.token
    static_configs:
      - labels: {role: metadata}
        targets: &metadata [node-0.example.com:7401, node-1.example.com:7401, node-2.example.com:7401]
      - labels: {role: storage}
        targets: [node-0.example.com:7411, node-1.example.com:7411, node-2.example.com:7411]
      - labels: {role: gateway}
        targets: [gateway-0.example.com:7421, gateway-1.example.com:7421]
      - labels: {role: mount}
        targets: [query-0.example.com:7431, query-1.example.com:7431]
      - labels: {role: query}
        targets: [query-0.example.com:7441, query-1.example.com:7441]

  - job_name: pagelayer-problems
    metrics_path: /metrics/problems
    # A scrape asks the other processes, and takes up to 5 s while some do not answer.
    scrape_interval: 10s
    scrape_timeout: 10s
    scheme: https
    tls_config: *tls
    authorization: *authorization
    static_configs:
      - targets: *metadata
