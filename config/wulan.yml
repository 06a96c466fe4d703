# A data node of a secured cluster: bin/wulan node --config config/wulan.yml
# The keys are the options of `bin/wulan node --help`.
cluster-name: production
name: data-0
roles: [data]
zone: zone-a
data-dir: /var/lib/wulan
http: data-0.search.example.com:9200
transport: data-0.search.example.com:9700
masters:
  - master-0.search.example.com:9700
  - master-1.search.example.com:9700
  - master-2.search.example.com:9700
security-dir: /etc/wulan/security
# The shared directory of fs snapshot repositories. Adding it later takes a restart of every node.
repository-path: /mnt/backups
