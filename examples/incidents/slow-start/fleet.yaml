services:
  storefront: {reload: restart, autoscaler.target_cpu: 0.5}
  basket: {reload: restart, autoscaler.target_cpu: 0.5}
  orders: {reload: restart, startup_time: 110s, autoscaler.algorithm: target_tracking, autoscaler.target_cpu: 0.5}
