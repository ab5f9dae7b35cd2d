# Each sweep varies DOSE in its change or faults, from `from` to `to`.
- name: chain/cpu-fixed
  dose: {from: 1.3, to: 2.1}
  change: {services: [store], set: {cpu_cost: DOSE}}
- name: chain/cpu-surge
  dose: {from: 1.1, to: 2.4}
  change: {services: [middle], set: {cpu_cost: DOSE}}
  faults: [{kind: traffic_surge, services: [front], at: 5m, duration: 8m, factor: 1.6}]
- name: chain/cpu-zone-loss
  dose: {from: 1.1, to: 1.7}
  change: {services: [store], set: {cpu_cost: DOSE}}
  faults: [{kind: host_loss, services: [store], zones: [z1], at: 5m, duration: 10m}]
- name: chain/timeout
  dose: {from: 280, to: 800}
  change: {services: [middle], set: {request_timeout: DOSEms}}
- name: chain/timeout-slowdown
  dose: {from: 1200, to: 1900}
  change: {services: [middle], set: {request_timeout: DOSEms}}
  faults: [{kind: slowdown, services: [store], at: 5m, duration: 8m, latency: 1s}]
- name: chain/slow-start
  dose: {from: 45, to: 130}
  change: {services: [middle], set: {startup_time: DOSEs}}
  faults: [{kind: mass_restart, services: [middle], zones: [z0], at: 5m}]
- name: chain/call-factor
  dose: {from: 1.05, to: 1.6}
  change: {services: [middle], set: {call_factor: DOSE}}
  faults: [{kind: traffic_surge, services: [front], at: 5m, duration: 8m, factor: 1.4}]
- name: chain/warm-up
  dose: {from: 1.5, to: 4}
  change: {services: [store], set: {warmup_cpu_cost: DOSE, warmup_time: 3m}}
  faults: [{kind: mass_restart, services: [store], at: 5m}]
- name: chain/deep-probe
  dose: {from: 0.2, to: 0.8}
  change: {services: [middle], set: {health_check: deep}}
  faults: [{kind: errors, services: [store], at: 5m, duration: 8m, rate: DOSE}]
- name: chain/max-hosts
  dose: {from: 0.6, to: 0.92}
  change: {services: [middle], set: {autoscaler.min_hosts: 3, autoscaler.target_cpu: DOSE}}
  faults: [{kind: traffic_surge, services: [front], at: 5m, duration: 8m, factor: 1.6}]
- name: long-queue/retry-budget
  dose: {from: 0.35, to: 1.0}
  change: {services: [middle], set: {retry_budget: DOSE}}
  faults: [{kind: traffic_surge, services: [front], at: 5m, duration: 3m, factor: 1.9}]
- name: long-queue/cpu-surge
  dose: {from: 1.04, to: 1.35}
  change: {services: [store], set: {cpu_cost: DOSE}}
  faults: [{kind: traffic_surge, services: [front], at: 5m, duration: 8m, factor: 1.4}]
- name: long-queue/cpu-restart
  dose: {from: 1.05, to: 1.4}
  change: {services: [store], set: {cpu_cost: DOSE}}
  faults: [{kind: mass_restart, services: [store], zones: [z0], at: 5m}]
- name: long-queue/timeout
  dose: {from: 600, to: 2400}
  change: {services: [middle], set: {request_timeout: DOSEms}}
  faults: [{kind: traffic_surge, services: [front], at: 5m, duration: 8m, factor: 1.3}]
- name: long-queue/probe-timeout
  dose: {from: 100, to: 1600}
  change: {services: [store], set: {repair.probe_timeout: DOSEms}}
  faults: [{kind: traffic_surge, services: [front], at: 5m, duration: 8m, factor: 1.5}]
- name: long-queue/cold-calls
  dose: {from: 1.3, to: 3.5}
  change: {services: [middle], set: {cold_call_factor: DOSE, warmup_time: 3m}}
  faults: [{kind: mass_restart, services: [middle], at: 5m}]
- name: fan-out/timeout
  dose: {from: 700, to: 2000}
  change: {services: [gateway], set: {request_timeout: DOSEms}}
- name: fan-out/cpu-both
  dose: {from: 1.1, to: 2.4}
  change: {services: [search, prices], set: {cpu_cost: DOSE}}
  faults: [{kind: traffic_surge, services: [gateway], at: 5m, duration: 8m, factor: 1.7}]
- name: fan-out/short-queue
  dose: {from: 1, to: 8, integer: true}
  change: {services: [search], set: {queue_limit: DOSE}}
  faults: [{kind: traffic_surge, services: [gateway], at: 5m, duration: 8m, factor: 1.6}]
- name: fan-out/soft-cpu
  dose: {from: 1.1, to: 1.6}
  change: {services: [ads], set: {cpu_cost: DOSE}}
  faults: [{kind: traffic_surge, services: [gateway], at: 5m, duration: 8m, factor: 1.3}]
- name: fan-out/slow-scaling
  dose: {from: 30, to: 280}
  change: {services: [search], set: {autoscaler.period: DOSEs}}
  faults: [{kind: traffic_surge, services: [gateway], at: 5m, duration: 8m, factor: 2}]
- name: fan-out/few-retries
  dose: {from: 0.03, to: 0.16}
  change: {services: [gateway], set: {retry_budget: DOSE}}
  faults: [{kind: errors, services: [search], at: 5m, duration: 8m, rate: 0.12}]
- name: hub/cpu
  dose: {from: 1.08, to: 1.3}
  change: {services: [hub], set: {cpu_cost: DOSE}}
- name: hub/call-factor
  dose: {from: 1.1, to: 1.8}
  change: {services: [feed], set: {call_factor: DOSE}}
  faults: [{kind: traffic_surge, services: [web], at: 5m, duration: 8m, factor: 1.3}]
- name: hub/long-queue
  dose: {from: 28, to: 80, integer: true}
  change: {services: [hub], set: {queue_limit: DOSE}}
  faults: [{kind: traffic_surge, services: [web, mobile], at: 5m, duration: 2m, factor: 1.7}]
- name: hub/timeout
  dose: {from: 2000, to: 4400}
  change: {services: [web, mobile, feed], set: {request_timeout: DOSEms}}
  faults: [{kind: traffic_surge, services: [web, mobile], at: 5m, duration: 2m, factor: 1.7}]
- name: hub/slow-start
  dose: {from: 30, to: 110}
  change: {services: [hub], set: {startup_time: DOSEs}}
  faults: [{kind: mass_restart, services: [hub], zones: [z0], at: 5m}]
- name: cycle/cpu-surge
  dose: {from: 1.03, to: 1.4}
  change: {services: [profile], set: {cpu_cost: DOSE}}
  faults: [{kind: traffic_surge, services: [edge], at: 5m, duration: 8m, factor: 1.5}]
- name: cycle/long-queue
  dose: {from: 22, to: 90, integer: true}
  change: {services: [profile], set: {queue_limit: DOSE}}
  faults: [{kind: traffic_surge, services: [edge], at: 5m, duration: 3m, factor: 2.1}]
- name: cycle/retry-budget
  dose: {from: 0.3, to: 2}
  change: {services: [auth, profile], set: {retry_budget: DOSE}}
  faults: [{kind: errors, services: [profile], at: 5m, duration: 4m, rate: 0.4}]
- name: cycle/timeout
  dose: {from: 900, to: 3000}
  change: {services: [edge], set: {request_timeout: DOSEms}}
- name: cycle/call-factor
  dose: {from: 1.4, to: 2.6}
  change: {services: [profile], set: {call_factor: DOSE}}
- name: cycle/deep-probe
  dose: {from: 0.15, to: 0.7}
  change: {services: [auth, profile], set: {health_check: deep}}
  faults: [{kind: errors, services: [profile], at: 5m, duration: 4m, rate: DOSE}]
- name: loop/slow-start
  dose: {from: 40, to: 130}
  change: {services: [orders], set: {startup_time: DOSEs}}
  faults: [{kind: traffic_surge, services: [shop], at: 5m, duration: 8m, factor: 1.6}]
- name: loop/short-grace
  dose: {from: 10, to: 50}
  change: {services: [orders], set: {startup_time: 50s, repair.startup_grace: DOSEs}}
  faults: [{kind: traffic_surge, services: [shop], at: 5m, duration: 8m, factor: 1.6}]
- name: loop/warm-up
  dose: {from: 1.5, to: 5}
  change: {services: [orders], set: {warmup_cpu_cost: DOSE, warmup_time: 2m}}
  faults: [{kind: traffic_surge, services: [shop], at: 5m, duration: 8m, factor: 1.6}]
- name: loop/debounce
  dose: {from: 90, to: 400}
  change: {services: [vault], set: {pusher.membership_debounce: DOSEs}}
  faults: [{kind: traffic_surge, services: [shop], at: 5m, duration: 8m, factor: 1.6}]
- name: loop/gated-restart
  dose: {from: 50, to: 130}
  change: {services: [orders], set: {restart_waits_for_ready: true, startup_time: DOSEs}}
  faults: [{kind: traffic_surge, services: [shop], at: 5m, duration: 8m, factor: 1.6}]
- name: burn/cpu-surge
  dose: {from: 1.1, to: 1.55}
  change: {services: [render], set: {cpu_cost: DOSE}}
  faults: [{kind: traffic_surge, services: [web], at: 5m, duration: 5m, factor: 1.5}]
- name: mesh/timeout-zone-loss
  dose: {from: 1500, to: 6000}
  change: {services: [left, right, inner], set: {request_timeout: DOSEms}}
  faults: [{kind: host_loss, services: [edge, left, right, inner, hub], zones: [z2], at: 5m, duration: 10m}]
- name: mesh/queue-zone-loss
  dose: {from: 16, to: 256, integer: true}
  change: {services: [hub], set: {queue_limit: DOSE}}
  faults: [{kind: host_loss, services: [edge, left, right, inner, hub], zones: [z2], at: 5m, duration: 10m}]
