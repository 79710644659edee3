# A Prometheus configuration for one Dyad array. Each array has its own certificate and token, so
# repeat the job for each. The alert rules need the label `array`.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - dyad-alerts.yml

scrape_configs:
  - job_name: dyad-array1
    scheme: https
    tls_config:
      ca_file: array1/certificate.pem
    authorization:
      credentials_file: array1/read-only-token
    static_configs:
      # The management addresses of both controllers.
      - targets: ["192.0.2.1:8443", "192.0.2.2:8443"]
        labels:
          array: array1
