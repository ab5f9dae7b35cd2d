# Each sweep varies DOSE in its change or faults, from `from` to `to`.
- name: pipeline/cpu-fixed
  dose: {from: 1.25, to: 2.1}
  change: {services: [archive], set: {cpu_cost: DOSE}}
- name: pipeline/cpu-surge
  dose: {from: 1.03, to: 1.55}
  change: {services: [archive], set: {cpu_cost: DOSE}}
  faults: [{kind: traffic_surge, services: [ingress], at: 5m, duration: 9m, factor: 1.45}]
- name: pipeline/cpu-scaled
  dose: {from: 1.3, to: 3.5}
  change: {services: [parser], set: {cpu_cost: DOSE}}
  faults: [{kind: traffic_surge, services: [ingress], at: 5m, duration: 9m, factor: 1.45}]
- name: pipeline/cpu-zone-loss
  dose: {from: 1.1, to: 1.8}
  change: {services: [archive], set: {cpu_cost: DOSE}}
  faults: [{kind: host_loss, services: [parser, lookup, archive], zones: [z1], at: 5m, duration: 9m}]
- name: pipeline/timeout
  dose: {from: 550, to: 2200}
  change: {services: [parser], set: {request_timeout: DOSEms}}
- name: pipeline/timeout-slowdown
  dose: {from: 2200, to: 4600}
  change: {services: [ingress], set: {request_timeout: DOSEms}}
  faults: [{kind: slowdown, services: [archive], at: 5m, duration: 9m, latency: 1600ms}]
- name: pipeline/slow-start
  dose: {from: 48, to: 135}
  change: {services: [parser], set: {startup_time: DOSEs}}
  faults: [{kind: mass_restart, services: [parser], zones: [z0], at: 5m}]
- name: pipeline/cold-calls
  dose: {from: 1.5, to: 4.8}
  change: {services: [lookup], set: {cold_call_factor: DOSE, warmup_time: 5m}}
  faults: [{kind: mass_restart, services: [lookup], at: 5m}]
- name: pipeline/few-retries
  dose: {from: 0.025, to: 0.17}
  change: {services: [parser, ingress], set: {retry_budget: DOSE}}
  faults: [{kind: errors, services: [lookup], at: 5m, duration: 9m, rate: 0.18}]
- name: deep-queue/retry-budget
  dose: {from: 0.35, to: 1.25}
  change: {services: [portal], set: {retry_budget: DOSE}}
  faults: [{kind: traffic_surge, services: [portal], at: 5m, duration: 3m, factor: 2}]
- name: deep-queue/cpu-surge
  dose: {from: 1.05, to: 1.55}
  change: {services: [ledger], set: {cpu_cost: DOSE}}
  faults: [{kind: traffic_surge, services: [portal], at: 5m, duration: 7m, factor: 1.35}]
- name: deep-queue/cpu-false-health
  dose: {from: 1.05, to: 1.55}
  change: {services: [ledger], set: {cpu_cost: DOSE}}
  faults: [{kind: false_health, services: [ledger], zones: [z2], at: 5m, duration: 3m}]
- name: deep-queue/timeout
  dose: {from: 500, to: 2400}
  change: {services: [portal], set: {request_timeout: DOSEms}}
  faults: [{kind: traffic_surge, services: [portal], at: 5m, duration: 7m, factor: 1.35}]
- name: deep-queue/probe-timeout
  dose: {from: 70, to: 1600}
  change: {services: [ledger], set: {repair.probe_timeout: DOSEms}}
  faults: [{kind: traffic_surge, services: [portal], at: 5m, duration: 9m, factor: 1.55}]
- name: deep-queue/call-factor
  dose: {from: 1.05, to: 1.6}
  change: {services: [portal], set: {call_factor: DOSE}}
  faults: [{kind: host_loss, services: [ledger], zones: [z1], at: 5m, duration: 6m}]
- name: deep-queue/warm-up
  dose: {from: 1.4, to: 4.4}
  change: {services: [ledger], set: {warmup_cpu_cost: DOSE, warmup_time: 3m}}
  faults: [{kind: mass_restart, services: [ledger], zones: [z1], at: 5m}]
- name: deep-queue/short-queue
  dose: {from: 1, to: 8, integer: true}
  change: {services: [portal], set: {queue_limit: DOSE}}
  faults: [{kind: traffic_surge, services: [portal], at: 5m, duration: 9m, factor: 1.55}]
- name: aggregator/soft-timeout
  dose: {from: 3800, to: 7400}
  change: {services: [compose], set: {request_timeout: DOSEms}}
  faults: [{kind: slowdown, services: [ranking], at: 5m, duration: 7m, latency: 9s}]
- name: aggregator/soft-cpu
  dose: {from: 1.05, to: 1.5}
  change: {services: [ranking], set: {cpu_cost: DOSE}}
  faults: [{kind: traffic_surge, services: [proxy], at: 5m, duration: 9m, factor: 1.25}]
- name: aggregator/proxy-timeout
  dose: {from: 1200, to: 3200}
  change: {services: [proxy], set: {request_timeout: DOSEms}}
- name: aggregator/compose-timeout
  dose: {from: 450, to: 1900}
  change: {services: [compose], set: {request_timeout: DOSEms}}
  faults: [{kind: traffic_surge, services: [proxy], at: 5m, duration: 9m, factor: 1.25}]
- name: aggregator/cpu-both
  dose: {from: 1.3, to: 3.4}
  change: {services: [catalog, accounts], set: {cpu_cost: DOSE}}
  faults: [{kind: traffic_surge, services: [proxy], at: 5m, duration: 9m, factor: 1.4}]
- name: aggregator/call-factor
  dose: {from: 1.18, to: 1.85}
  change: {services: [compose], set: {call_factor: DOSE}}
- name: aggregator/short-grace
  dose: {from: 12, to: 70}
  change: {services: [accounts], set: {startup_time: 70s, repair.startup_grace: DOSEs}}
  faults: [{kind: mass_restart, services: [accounts], zones: [z2], at: 5m}]
- name: aggregator/high-target
  dose: {from: 0.55, to: 0.95}
  change: {services: [compose], set: {autoscaler.min_hosts: 2, autoscaler.target_cpu: DOSE}}
  faults: [{kind: traffic_surge, services: [proxy], at: 5m, duration: 9m, factor: 1.4}]
- name: shared-index/cpu
  dose: {from: 1.1, to: 1.44}
  change: {services: [index], set: {cpu_cost: DOSE}}
- name: shared-index/cpu-surge
  dose: {from: 1.02, to: 1.27}
  change: {services: [index], set: {cpu_cost: DOSE}}
  faults: [{kind: traffic_surge, services: [reports], at: 5m, duration: 7m, factor: 1.55}]
- name: shared-index/call-factor
  dose: {from: 1.1, to: 2.0}
  change: {services: [reports], set: {call_factor: DOSE}}
  faults: [{kind: traffic_surge, services: [browse], at: 5m, duration: 9m, factor: 1.2}]
- name: shared-index/retry-budget
  dose: {from: 0.12, to: 0.55}
  change: {services: [browse, reports, spell], set: {retry_budget: DOSE}}
  faults: [{kind: traffic_surge, services: [browse], at: 5m, duration: 3m, factor: 1.65}]
- name: shared-index/long-queue
  dose: {from: 50, to: 360, integer: true}
  change: {services: [index], set: {queue_limit: DOSE}}
  faults: [{kind: traffic_surge, services: [browse], at: 5m, duration: 3m, factor: 1.65}]
- name: shared-index/timeout-slowdown
  dose: {from: 1600, to: 3400}
  change: {services: [browse], set: {request_timeout: DOSEms}}
  faults: [{kind: slowdown, services: [index], at: 5m, duration: 7m, latency: 1s}]
- name: shared-index/slow-start
  dose: {from: 25, to: 115}
  change: {services: [index], set: {startup_time: DOSEs}}
  faults: [{kind: mass_restart, services: [index], zones: [z1], at: 5m}]
- name: triangle/cpu-surge
  dose: {from: 1.04, to: 1.55}
  change: {services: [roles], set: {cpu_cost: DOSE}}
  faults: [{kind: traffic_surge, services: [login], at: 5m, duration: 9m, factor: 1.4}]
- name: triangle/long-queue
  dose: {from: 25, to: 150, integer: true}
  change: {services: [roles], set: {queue_limit: DOSE}}
  faults: [{kind: traffic_surge, services: [login], at: 5m, duration: 3m, factor: 2.1}]
- name: triangle/retry-budget
  dose: {from: 0.25, to: 2}
  change: {services: [login, tokens, roles], set: {retry_budget: DOSE}}
  faults: [{kind: traffic_surge, services: [login], at: 5m, duration: 3m, factor: 2.1}]
- name: triangle/timeout
  dose: {from: 900, to: 4200}
  change: {services: [login], set: {request_timeout: DOSEms}}
- name: triangle/call-factor
  dose: {from: 1.4, to: 3}
  change: {services: [roles], set: {call_factor: DOSE}}
- name: triangle/deep-probe
  dose: {from: 0.15, to: 0.75}
  change: {services: [tokens, roles], set: {health_check: deep}}
  faults: [{kind: errors, services: [roles], at: 5m, duration: 6m, rate: DOSE}]
- name: triangle/slow-probes
  dose: {from: 16, to: 120}
  change: {services: [roles], set: {repair.probe_period: DOSEs}}
  faults: [{kind: host_loss, services: [roles], zones: [z2], at: 5m, duration: 9m}]
- name: push-loop/slow-start
  dose: {from: 38, to: 130}
  change: {services: [payments], set: {startup_time: DOSEs}}
  faults: [{kind: traffic_surge, services: [checkout], at: 5m, duration: 9m, factor: 1.5}]
- name: push-loop/caller-slow-start
  dose: {from: 38, to: 130}
  change: {services: [checkout], set: {startup_time: DOSEs}}
  faults: [{kind: traffic_surge, services: [checkout], at: 5m, duration: 9m, factor: 1.5}]
- name: push-loop/slow-start-host-loss
  dose: {from: 38, to: 130}
  change: {services: [payments], set: {startup_time: DOSEs}}
  faults: [{kind: host_loss, services: [fraud], zones: [z2], at: 5m, duration: 9m}]
- name: push-loop/short-grace
  dose: {from: 8, to: 50}
  change: {services: [payments], set: {startup_time: 50s, repair.startup_grace: DOSEs}}
  faults: [{kind: traffic_surge, services: [checkout], at: 5m, duration: 9m, factor: 1.5}]
- name: push-loop/warm-up
  dose: {from: 1.5, to: 5.5}
  change: {services: [payments], set: {warmup_cpu_cost: DOSE, warmup_time: 150s}}
  faults: [{kind: traffic_surge, services: [checkout], at: 5m, duration: 9m, factor: 1.5}]
- name: push-loop/debounce
  dose: {from: 90, to: 480}
  change: {services: [fraud], set: {pusher.membership_debounce: DOSEs}}
  faults: [{kind: traffic_surge, services: [checkout], at: 5m, duration: 7m, factor: 1.7}]
- name: burn-queue/cpu-surge
  dose: {from: 1.1, to: 1.8}
  change: {services: [resize], set: {cpu_cost: DOSE}}
  faults: [{kind: traffic_surge, services: [submit], at: 5m, duration: 6m, factor: 1.7}]
