defaults:
  platform.provision_time: 30s
  platform.launch_time: 3m
  node_autoscaler.enabled: true
  disruption_budget: 0.25
  startup_time: 30s
  membership_push: false
  autoscaler.enabled: false
