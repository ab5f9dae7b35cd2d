# Each sweep varies DOSE in its change or faults, from `from` to `to`.
- name: long-chain/cpu-fixed
  dose: {from: 1.3, to: 2.2}
  change: {services: [disk], set: {cpu_cost: DOSE}}
- name: long-chain/cpu-surge
  dose: {from: 1.05, to: 1.6}
  change: {services: [disk], set: {cpu_cost: DOSE}}
  faults: [{kind: traffic_surge, services: [edge], at: 5m, duration: 10m, factor: 1.5}]
- name: long-chain/cpu-scaled
  dose: {from: 1.3, to: 3.4}
  change: {services: [app], set: {cpu_cost: DOSE}}
  faults: [{kind: traffic_surge, services: [edge], at: 5m, duration: 8m, factor: 1.4}]
- name: long-chain/cpu-zone-loss
  dose: {from: 1.1, to: 1.8}
  change: {services: [disk], set: {cpu_cost: DOSE}}
  faults: [{kind: host_loss, services: [app, cache, disk], zones: [z2], at: 5m, duration: 10m}]
- name: long-chain/timeout
  dose: {from: 800, to: 2600}
  change: {services: [app], set: {request_timeout: DOSEms}}
- name: long-chain/timeout-slowdown
  dose: {from: 2800, to: 5000}
  change: {services: [edge], set: {request_timeout: DOSEms}}
  faults: [{kind: slowdown, services: [disk], at: 5m, duration: 8m, latency: 2s}]
- name: long-chain/slow-start
  dose: {from: 50, to: 140}
  change: {services: [app], set: {startup_time: DOSEs}}
  faults: [{kind: mass_restart, services: [app], zones: [z1], at: 5m}]
- name: long-chain/cold-calls
  dose: {from: 1.5, to: 4.5}
  change: {services: [cache], set: {cold_call_factor: DOSE, warmup_time: 4m}}
  faults: [{kind: mass_restart, services: [cache], at: 5m}]
- name: long-chain/few-retries
  dose: {from: 0.02, to: 0.14}
  change: {services: [app, edge], set: {retry_budget: DOSE}}
  faults: [{kind: errors, services: [cache], at: 5m, duration: 10m, rate: 0.15}]
- name: backlog/retry-budget
  dose: {from: 0.3, to: 1.2}
  change: {services: [api], set: {retry_budget: DOSE}}
  faults: [{kind: traffic_surge, services: [api], at: 5m, duration: 2m, factor: 2.1}]
- name: backlog/cpu-surge
  dose: {from: 1.05, to: 1.5}
  change: {services: [database], set: {cpu_cost: DOSE}}
  faults: [{kind: traffic_surge, services: [api], at: 5m, duration: 6m, factor: 1.45}]
- name: backlog/cpu-false-health
  dose: {from: 1.05, to: 1.5}
  change: {services: [database], set: {cpu_cost: DOSE}}
  faults: [{kind: false_health, services: [database], zones: [z1], at: 5m, duration: 2m}]
- name: backlog/timeout
  dose: {from: 300, to: 1600}
  change: {services: [api], set: {request_timeout: DOSEms}}
  faults: [{kind: traffic_surge, services: [api], at: 5m, duration: 8m, factor: 1.3}]
- name: backlog/probe-timeout
  dose: {from: 80, to: 1600}
  change: {services: [database], set: {repair.probe_timeout: DOSEms}}
  faults: [{kind: traffic_surge, services: [api], at: 5m, duration: 8m, factor: 1.6}]
- name: backlog/call-factor
  dose: {from: 1.05, to: 1.6}
  change: {services: [api], set: {call_factor: DOSE}}
  faults: [{kind: host_loss, services: [database], zones: [z2], at: 5m, duration: 5m}]
- name: backlog/warm-up
  dose: {from: 1.5, to: 4.5}
  change: {services: [database], set: {warmup_cpu_cost: DOSE, warmup_time: 4m}}
  faults: [{kind: mass_restart, services: [database], zones: [z2], at: 5m}]
- name: backlog/short-queue
  dose: {from: 1, to: 8, integer: true}
  change: {services: [api], set: {queue_limit: DOSE}}
  faults: [{kind: traffic_surge, services: [api], at: 5m, duration: 8m, factor: 1.6}]
- name: tree/soft-timeout
  dose: {from: 3400, to: 6500}
  change: {services: [page], set: {request_timeout: DOSEms}}
  faults: [{kind: slowdown, services: [hints], at: 5m, duration: 8m, latency: 8s}]
- name: tree/soft-cpu
  dose: {from: 1.05, to: 1.5}
  change: {services: [hints], set: {cpu_cost: DOSE}}
  faults: [{kind: traffic_surge, services: [edge], at: 5m, duration: 8m, factor: 1.3}]
- name: tree/edge-timeout
  dose: {from: 1100, to: 2800}
  change: {services: [edge], set: {request_timeout: DOSEms}}
- name: tree/page-timeout
  dose: {from: 400, to: 1600}
  change: {services: [page], set: {request_timeout: DOSEms}}
  faults: [{kind: traffic_surge, services: [edge], at: 5m, duration: 8m, factor: 1.2}]
- name: tree/cpu-both
  dose: {from: 1.3, to: 3.4}
  change: {services: [users, stock], set: {cpu_cost: DOSE}}
  faults: [{kind: traffic_surge, services: [edge], at: 5m, duration: 8m, factor: 1.4}]
- name: tree/call-factor
  dose: {from: 1.2, to: 1.9}
  change: {services: [page], set: {call_factor: DOSE}}
- name: tree/short-grace
  dose: {from: 10, to: 60}
  change: {services: [users], set: {startup_time: 60s, repair.startup_grace: DOSEs}}
  faults: [{kind: mass_restart, services: [users], zones: [z1], at: 5m}]
- name: tree/high-target
  dose: {from: 0.55, to: 0.95}
  change: {services: [page], set: {autoscaler.min_hosts: 2, autoscaler.target_cpu: DOSE}}
  faults: [{kind: traffic_surge, services: [edge], at: 5m, duration: 10m, factor: 1.45}]
- name: shared-store/cpu
  dose: {from: 1.1, to: 1.42}
  change: {services: [store], set: {cpu_cost: DOSE}}
- name: shared-store/cpu-surge
  dose: {from: 1.02, to: 1.25}
  change: {services: [store], set: {cpu_cost: DOSE}}
  faults: [{kind: traffic_surge, services: [admin], at: 5m, duration: 8m, factor: 1.7}]
- name: shared-store/call-factor
  dose: {from: 1.15, to: 2.2}
  change: {services: [admin], set: {call_factor: DOSE}}
  faults: [{kind: traffic_surge, services: [cart], at: 5m, duration: 8m, factor: 1.2}]
- name: shared-store/retry-budget
  dose: {from: 0.12, to: 0.5}
  change: {services: [cart, admin, tax], set: {retry_budget: DOSE}}
  faults: [{kind: traffic_surge, services: [cart], at: 5m, duration: 2m, factor: 1.7}]
- name: shared-store/long-queue
  dose: {from: 60, to: 400, integer: true}
  change: {services: [store], set: {queue_limit: DOSE}}
  faults: [{kind: traffic_surge, services: [cart], at: 5m, duration: 2m, factor: 1.7}]
- name: shared-store/timeout-slowdown
  dose: {from: 1500, to: 3200}
  change: {services: [cart], set: {request_timeout: DOSEms}}
  faults: [{kind: slowdown, services: [store], at: 5m, duration: 8m, latency: 800ms}]
- name: shared-store/slow-start
  dose: {from: 25, to: 110}
  change: {services: [store], set: {startup_time: DOSEs}}
  faults: [{kind: mass_restart, services: [store], zones: [z0], at: 5m}]
- name: ring/cpu-surge
  dose: {from: 1.04, to: 1.55}
  change: {services: [groups], set: {cpu_cost: DOSE}}
  faults: [{kind: traffic_surge, services: [session], at: 5m, duration: 8m, factor: 1.45}]
- name: ring/long-queue
  dose: {from: 25, to: 140, integer: true}
  change: {services: [groups], set: {queue_limit: DOSE}}
  faults: [{kind: traffic_surge, services: [session], at: 5m, duration: 4m, factor: 2.1}]
- name: ring/retry-budget
  dose: {from: 0.25, to: 2}
  change: {services: [session, policy, groups], set: {retry_budget: DOSE}}
  faults: [{kind: traffic_surge, services: [session], at: 5m, duration: 4m, factor: 2}]
- name: ring/timeout
  dose: {from: 900, to: 4000}
  change: {services: [session], set: {request_timeout: DOSEms}}
- name: ring/call-factor
  dose: {from: 1.4, to: 2.8}
  change: {services: [groups], set: {call_factor: DOSE}}
- name: ring/deep-probe
  dose: {from: 0.15, to: 0.75}
  change: {services: [policy, groups], set: {health_check: deep}}
  faults: [{kind: errors, services: [groups], at: 5m, duration: 5m, rate: DOSE}]
- name: ring/slow-probes
  dose: {from: 20, to: 120}
  change: {services: [groups], set: {repair.probe_period: DOSEs}}
  faults: [{kind: host_loss, services: [groups], zones: [z1], at: 5m, duration: 10m}]
- name: reload-loop/slow-start
  dose: {from: 40, to: 130}
  change: {services: [billing], set: {startup_time: DOSEs}}
  faults: [{kind: traffic_surge, services: [portal], at: 5m, duration: 8m, factor: 1.5}]
- name: reload-loop/caller-slow-start
  dose: {from: 40, to: 130}
  change: {services: [portal], set: {startup_time: DOSEs}}
  faults: [{kind: traffic_surge, services: [portal], at: 5m, duration: 8m, factor: 1.5}]
- name: reload-loop/slow-start-host-loss
  dose: {from: 40, to: 130}
  change: {services: [billing], set: {startup_time: DOSEs}}
  faults: [{kind: host_loss, services: [rates], zones: [z1], at: 5m, duration: 10m}]
- name: reload-loop/short-grace
  dose: {from: 6, to: 45}
  change: {services: [billing], set: {startup_time: 45s, repair.startup_grace: DOSEs}}
  faults: [{kind: traffic_surge, services: [portal], at: 5m, duration: 8m, factor: 1.5}]
- name: reload-loop/warm-up
  dose: {from: 1.5, to: 5.5}
  change: {services: [billing], set: {warmup_cpu_cost: DOSE, warmup_time: 2m}}
  faults: [{kind: traffic_surge, services: [portal], at: 5m, duration: 8m, factor: 1.5}]
- name: reload-loop/debounce
  dose: {from: 100, to: 500}
  change: {services: [rates], set: {pusher.membership_debounce: DOSEs}}
  faults: [{kind: traffic_surge, services: [portal], at: 5m, duration: 8m, factor: 1.7}]
- name: burn-pool/cpu-surge
  dose: {from: 1.1, to: 1.8}
  change: {services: [encode], set: {cpu_cost: DOSE}}
  faults: [{kind: traffic_surge, services: [upload], at: 5m, duration: 5m, factor: 1.8}]
