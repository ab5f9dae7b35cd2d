services:
  # The kubelet restarts a pod that fails its liveness probe, however many others have failed.
  ingress:
    reload_cpu_cost: 1.8
    warmup_cpu_cost: 2
    load_shedding: false
    autoscaler.enabled: false
    repair.max_unhealthy: 1
    repair.restarts_before_reimage: 100000
    repair.failure_threshold: 9
