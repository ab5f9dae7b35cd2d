# With a second replica, the disruption budget keeps one available.
name: pack-machines-with-two-replicas
edits:
  - {services: all, set: {node_autoscaler.min_utilization: 0.95}}
  - {services: [billing, mailer, search], set: {replicas: 2}}
