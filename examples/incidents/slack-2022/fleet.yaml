keys:
  consul_version: {inert: true}
services:
  memcached: {consul_version: 1, reload: restart, warmup_time: 5m, cold_call_factor: 10, autoscaler.enabled: false}
  vitess: {load_shedding: false, membership_push: false, autoscaler.enabled: false}
