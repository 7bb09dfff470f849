# What to add to Prometheus's configuration.
rule_files: [alerts.yml]

scrape_configs:
  - job_name: panorelay
    scrape_interval: 15s
    scheme: https
    tls_config:
      # Leave this out if a public authority signs the certificates.
      ca_file: panorelay-ca.pem
    authorization:
      # panorelay token --call '*' --right monitor --valid 1year
      credentials_file: panorelay-token
    static_configs:
      - targets: [relay1.example.com:443, relay2.example.com:443, relay3.example.com:443]

  - job_name: panorelay-ingest
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: panorelay-ca.pem
    authorization:
      credentials_file: panorelay-token
    static_configs:
      - targets: [ingest11.example.com:8081, ingest12.example.com:8081, ingest13.example.com:8081, ingest14.example.com:8081]
