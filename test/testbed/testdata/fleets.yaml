# The testbed's fleets. A setting that is not given here has its value from baseSettings in fleet.go.

# The development set's fleets.
chain:
  services:
    - {name: front, hosts: 5, utilization: 0.45, external_rate: 24, shape: lognormal, calls: [{callee: middle, fraction: 1}], settings: {request_timeout: 10s}}
    - {name: middle, hosts: 6, utilization: 0.55, shape: lognormal, calls: [{callee: store, fraction: 1}]}
    - {name: store, hosts: 4, utilization: 0.55, shape: lognormal, settings: {autoscaler.enabled: false}}
long-queue:
  defaults: {queue_limit: 128, retry_budget: 0.3}
  services:
    - {name: front, hosts: 4, utilization: 0.35, external_rate: 24, shape: exponential, calls: [{callee: middle, fraction: 1}], settings: {request_timeout: 12s}}
    - {name: middle, hosts: 6, utilization: 0.45, shape: exponential, calls: [{callee: store, fraction: 1}], settings: {request_timeout: 4s}}
    - {name: store, hosts: 6, utilization: 0.6, shape: exponential, settings: {autoscaler.enabled: false}}
fan-out:
  defaults: {concurrency: 4, queue_limit: 32, drop_expired: true}
  services:
    - name: gateway
      hosts: 3
      utilization: 0.35
      external_rate: 22
      shape: narrow
      calls: [{callee: search, fraction: 1}, {callee: prices, fraction: 0.7}, {callee: ads, fraction: 1, soft: true}]
    - {name: search, hosts: 6, utilization: 0.55, shape: bimodal, settings: {concurrency: 2}}
    - {name: prices, hosts: 3, utilization: 0.5, shape: lognormal}
    - {name: ads, hosts: 3, utilization: 0.6, shape: exponential, settings: {autoscaler.enabled: false}}
hub:
  defaults: {queue_limit: 4}
  services:
    - {name: web, hosts: 3, utilization: 0.4, external_rate: 16, shape: lognormal, calls: [{callee: hub, fraction: 1}]}
    - {name: mobile, hosts: 3, utilization: 0.4, external_rate: 12, shape: lognormal, calls: [{callee: hub, fraction: 1}]}
    - {name: feed, hosts: 3, utilization: 0.4, external_rate: 12, shape: lognormal, calls: [{callee: hub, fraction: 1, soft: true}]}
    - {name: hub, hosts: 6, utilization: 0.82, shape: narrow, settings: {autoscaler.enabled: false, queue_limit: 24}}
cycle:
  defaults: {queue_limit: 16, request_timeout: 8s}
  services:
    - {name: edge, hosts: 3, utilization: 0.35, external_rate: 20, shape: lognormal, calls: [{callee: auth, fraction: 1}]}
    - {name: auth, hosts: 5, utilization: 0.5, shape: lognormal, calls: [{callee: profile, fraction: 1}]}
    - {name: profile, hosts: 5, utilization: 0.55, shape: lognormal, calls: [{callee: auth, fraction: 0.25}], settings: {autoscaler.enabled: false}}
loop:
  defaults: {autoscaler.algorithm: target_tracking, membership_push: true}
  services:
    - {name: shop, hosts: 5, utilization: 0.35, external_rate: 24, shape: lognormal, calls: [{callee: orders, fraction: 1}], settings: {reload: restart, request_timeout: 10s}}
    - name: orders
      hosts: 8
      utilization: 0.5
      shape: lognormal
      calls: [{callee: vault, fraction: 1}, {callee: shop, fraction: 0.02, soft: true}]
      settings: {reload: restart}
    - {name: vault, hosts: 4, utilization: 0.5, shape: lognormal}
mesh: # like the busy profile: each request reaches a hub near saturation four times
  defaults: {concurrency: 4, queue_limit: 8, request_timeout: 20s}
  services:
    - {name: edge, hosts: 3, utilization: 0.2, external_rate: 10, shape: lognormal, calls: [{callee: left, fraction: 1}, {callee: right, fraction: 1}]}
    - {name: left, hosts: 3, utilization: 0.3, shape: lognormal, calls: [{callee: inner, fraction: 1}, {callee: hub, fraction: 1}]}
    - {name: right, hosts: 3, utilization: 0.3, shape: lognormal, calls: [{callee: inner, fraction: 1}, {callee: hub, fraction: 1}]}
    - {name: inner, hosts: 3, utilization: 0.5, shape: lognormal, calls: [{callee: hub, fraction: 1}]}
    - {name: hub, hosts: 5, utilization: 0.86, shape: lognormal, settings: {autoscaler.enabled: false}}
burn:
  services:
    - {name: web, hosts: 3, utilization: 0.3, external_rate: 20, shape: narrow, calls: [{callee: render, fraction: 1}], settings: {request_timeout: 2s}}
    - {name: render, hosts: 2, utilization: 0.5, shape: lognormal, burns_cpu: true, settings: {autoscaler.enabled: false, concurrency: 4, queue_limit: 64}}

# The fleets of the pilot, final and retest sets.
long-chain:
  defaults: {concurrency: 3, queue_limit: 6, startup_time: 30s, platform.provision_time: 3m}
  services:
    - {name: edge, hosts: 3, utilization: 0.35, external_rate: 20, shape: narrow, calls: [{callee: app, fraction: 1}], settings: {request_timeout: 15s}}
    - {name: app, hosts: 6, utilization: 0.5, shape: lognormal, calls: [{callee: cache, fraction: 1}], settings: {request_timeout: 8s}}
    - {name: cache, hosts: 4, utilization: 0.45, shape: exponential, calls: [{callee: disk, fraction: 0.6}]}
    - {name: disk, hosts: 3, utilization: 0.5, shape: lognormal, settings: {autoscaler.enabled: false}}
backlog:
  defaults: {concurrency: 1, queue_limit: 64, max_retries: 3, retry_budget: 0.25}
  services:
    - {name: api, hosts: 6, utilization: 0.35, external_rate: 32, shape: lognormal, calls: [{callee: database, fraction: 1}], settings: {request_timeout: 3s}}
    - {name: database, hosts: 9, utilization: 0.55, shape: bimodal, settings: {autoscaler.enabled: false}}
tree:
  defaults: {queue_limit: 20}
  services:
    - {name: edge, hosts: 3, utilization: 0.3, external_rate: 18, shape: narrow, calls: [{callee: page, fraction: 1}], settings: {request_timeout: 6s}}
    - name: page
      hosts: 5
      utilization: 0.45
      shape: lognormal
      sequential_calls: true
      calls: [{callee: users, fraction: 1}, {callee: stock, fraction: 0.6}, {callee: hints, fraction: 1, soft: true}]
      settings: {request_timeout: 3s}
    - {name: users, hosts: 4, utilization: 0.5, shape: exponential}
    - {name: stock, hosts: 3, utilization: 0.45, shape: lognormal, settings: {drop_expired: true}}
    - {name: hints, hosts: 3, utilization: 0.65, shape: lognormal, settings: {autoscaler.enabled: false, queue_limit: 60}}
shared-store:
  defaults: {queue_limit: 6, max_retries: 1, retry_budget: 0.1, request_timeout: 4s}
  services:
    - {name: cart, hosts: 4, utilization: 0.4, external_rate: 20, shape: lognormal, calls: [{callee: store, fraction: 1}, {callee: tax, fraction: 0.5}]}
    - {name: admin, hosts: 3, utilization: 0.35, external_rate: 14, shape: narrow, calls: [{callee: store, fraction: 0.8}]}
    - {name: tax, hosts: 3, utilization: 0.35, shape: narrow, calls: [{callee: store, fraction: 1}]}
    - {name: store, hosts: 5, utilization: 0.78, shape: lognormal, settings: {autoscaler.enabled: false, concurrency: 4, queue_limit: 48}}
ring:
  defaults: {queue_limit: 12, request_timeout: 10s, repair.probe_period: 15s}
  services:
    - {name: session, hosts: 6, utilization: 0.45, external_rate: 22, shape: lognormal, calls: [{callee: policy, fraction: 1}]}
    - {name: policy, hosts: 4, utilization: 0.5, shape: narrow, calls: [{callee: groups, fraction: 0.8}]}
    - {name: groups, hosts: 4, utilization: 0.55, shape: exponential, calls: [{callee: session, fraction: 0.3}], settings: {autoscaler.enabled: false}}
reload-loop:
  defaults: {autoscaler.algorithm: target_tracking, membership_push: true, startup_time: 25s, repair.startup_grace: 50s, pusher.membership_debounce: 20s}
  services:
    - {name: portal, hosts: 6, utilization: 0.4, external_rate: 26, shape: narrow, calls: [{callee: billing, fraction: 1}], settings: {reload: restart, request_timeout: 10s}}
    - name: billing
      hosts: 9
      utilization: 0.48
      shape: lognormal
      calls: [{callee: rates, fraction: 0.8}, {callee: portal, fraction: 0.03, soft: true}]
      settings: {reload: restart}
    - {name: rates, hosts: 4, utilization: 0.52, shape: lognormal}
burn-pool:
  services:
    - {name: upload, hosts: 3, utilization: 0.3, external_rate: 16, shape: lognormal, calls: [{callee: encode, fraction: 1}], settings: {request_timeout: 3s}}
    - {name: encode, hosts: 2, utilization: 0.4, shape: exponential, burns_cpu: true, settings: {autoscaler.enabled: false, concurrency: 2, queue_limit: 16}}

# The held-out fleets, of the held-out-pilot and held-out sets.
pipeline:
  defaults: {concurrency: 2, queue_limit: 10, startup_time: 25s, platform.provision_time: 150s, retry_budget: 0.25}
  services:
    - {name: ingress, hosts: 4, utilization: 0.3, external_rate: 22, shape: lognormal, calls: [{callee: parser, fraction: 1}], settings: {request_timeout: 12s}}
    - {name: parser, hosts: 5, utilization: 0.48, shape: narrow, calls: [{callee: lookup, fraction: 0.9}], settings: {request_timeout: 7s, concurrency: 4}}
    - {name: lookup, hosts: 3, utilization: 0.42, shape: lognormal, calls: [{callee: archive, fraction: 0.7}], settings: {request_timeout: 4500ms}}
    - {name: archive, hosts: 4, utilization: 0.52, shape: exponential, settings: {autoscaler.enabled: false}}
deep-queue:
  defaults: {concurrency: 2, queue_limit: 80, max_retries: 2, retry_budget: 0.3, repair.probe_timeout: 3s}
  services:
    - {name: portal, hosts: 5, utilization: 0.33, external_rate: 30, shape: exponential, calls: [{callee: ledger, fraction: 1}], settings: {request_timeout: 3500ms}}
    - {name: ledger, hosts: 7, utilization: 0.56, shape: bimodal, settings: {autoscaler.enabled: false}}
aggregator:
  defaults: {concurrency: 3, queue_limit: 24}
  services:
    - {name: proxy, hosts: 3, utilization: 0.28, external_rate: 19, shape: lognormal, calls: [{callee: compose, fraction: 1}], settings: {request_timeout: 7s, concurrency: 2}}
    - name: compose
      hosts: 4
      utilization: 0.44
      shape: narrow
      sequential_calls: true
      calls: [{callee: catalog, fraction: 0.7}, {callee: accounts, fraction: 1}, {callee: ranking, fraction: 0.9, soft: true}]
      settings: {request_timeout: 3500ms}
    - {name: catalog, hosts: 3, utilization: 0.42, shape: exponential, settings: {drop_expired: true}}
    - {name: accounts, hosts: 4, utilization: 0.48, shape: lognormal, settings: {concurrency: 2}}
    - {name: ranking, hosts: 3, utilization: 0.66, shape: lognormal, settings: {autoscaler.enabled: false, queue_limit: 72}}
shared-index:
  defaults: {queue_limit: 8, max_retries: 2, retry_budget: 0.1, request_timeout: 4500ms}
  services:
    - {name: browse, hosts: 4, utilization: 0.38, external_rate: 18, shape: narrow, calls: [{callee: index, fraction: 1}, {callee: spell, fraction: 0.6}]}
    - {name: reports, hosts: 3, utilization: 0.36, external_rate: 15, shape: lognormal, calls: [{callee: index, fraction: 0.9}]}
    - {name: spell, hosts: 3, utilization: 0.33, shape: lognormal, calls: [{callee: index, fraction: 0.9}]}
    - {name: index, hosts: 6, utilization: 0.77, shape: lognormal, settings: {autoscaler.enabled: false, concurrency: 3, queue_limit: 42}}
triangle:
  defaults: {concurrency: 3, queue_limit: 15, request_timeout: 9s, repair.probe_period: 12s}
  services:
    - {name: login, hosts: 5, utilization: 0.42, external_rate: 24, shape: narrow, calls: [{callee: tokens, fraction: 0.9}]}
    - {name: tokens, hosts: 4, utilization: 0.48, shape: exponential, calls: [{callee: roles, fraction: 1}]}
    - {name: roles, hosts: 5, utilization: 0.56, shape: lognormal, calls: [{callee: login, fraction: 0.25}], settings: {autoscaler.enabled: false, concurrency: 2}}
push-loop:
  defaults: {autoscaler.algorithm: target_tracking, membership_push: true, startup_time: 22s, repair.startup_grace: 55s, pusher.membership_debounce: 25s, queue_limit: 10}
  services:
    - {name: checkout, hosts: 5, utilization: 0.38, external_rate: 25, shape: lognormal, calls: [{callee: payments, fraction: 1}], settings: {reload: restart, request_timeout: 9s}}
    - name: payments
      hosts: 7
      utilization: 0.47
      shape: narrow
      calls: [{callee: fraud, fraction: 0.9}, {callee: checkout, fraction: 0.04, soft: true}]
      settings: {reload: restart, concurrency: 3}
    - {name: fraud, hosts: 5, utilization: 0.53, shape: exponential}
burn-queue:
  services:
    - {name: submit, hosts: 3, utilization: 0.32, external_rate: 18, shape: narrow, calls: [{callee: resize, fraction: 1}], settings: {request_timeout: 2500ms}}
    - {name: resize, hosts: 2, utilization: 0.42, shape: lognormal, burns_cpu: true, settings: {autoscaler.enabled: false, concurrency: 3, queue_limit: 24}}
