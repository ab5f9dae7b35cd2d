defaults:
  platform.provision_time: 30s
  platform.launch_time: 10m
  node_autoscaler.enabled: true
  disruption_budget: 0.25
  startup_time: 30s
  membership_push: false
  autoscaler.enabled: false
  node_autoscaler.headroom: 0.5
  node_autoscaler.min_utilization: 0
services:
  web: {autoscaler.enabled: true, autoscaler.target_cpu: 0.85}
