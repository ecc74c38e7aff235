# Scrapes a secure cluster. Beside this file go alerts.yml, the cluster's ca.pem,
# tidemark.password, and tidemark-nodes.yml with every node's admin address:
#
#   - targets: ["10.0.1.1:7200", "10.0.1.2:7200"]
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: tidemark
    scheme: https
    tls_config: { ca_file: ca.pem }
    basic_auth: { username: prometheus, password_file: tidemark.password }
    file_sd_configs:
      - files: [tidemark-nodes.yml]
