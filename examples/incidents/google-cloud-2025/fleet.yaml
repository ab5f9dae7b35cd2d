services:
  service-control: {repair.max_unhealthy: 1, repair.restarts_before_reimage: 100000, autoscaler.enabled: false}
  policy-store: {load_shedding: false, autoscaler.enabled: false}
