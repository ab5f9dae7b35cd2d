# The built-in scenarios. They select by rank, so that they fit any fleet. Every fault ends by hour 4,
# so that recovery can be judged. Only 14 select relative to the change, because the control run
# of such a scenario cannot be shared between changes. Where a fault on every target of a very wide change
# would collapse the fleet, which hides harm, max_services bounds it.
scenarios:
  # The push itself.
  - name: no-fault
    description: The staged push, with no fault.
    change: staged
  - name: rollback
    description: The staged push, then its rollback.
    change: reverted
  - name: steady-state
    description: The change on every target host for the whole window, with no fault.
  - name: push-during-zone-loss
    description: Half of the second largest zone is lost during the push.
    change: staged
    faults: [{kind: host_loss, zone_ranks: [2], fraction: 0.5, at: 40m, duration: 20m}]
  - name: push-without-metrics
    description: The autoscaler sees no metrics during the push.
    change: staged
    faults: [{kind: telemetry_delay, at: 10m, duration: 45m}]
  - name: rollback-during-surge
    description: Demand on the largest services rises by a quarter during the rollback.
    change: reverted
    faults: [{kind: traffic_surge, service_rank: {by: hosts, count: 20}, factor: 1.25, at: 1h, duration: 1h}]

  # Lost hosts.
  - name: zone-loss-1
    description: The largest zone is lost for 30 minutes.
    faults: [{kind: host_loss, zone_ranks: [1], at: 2h, duration: 30m}]
  - name: zone-loss-2
    description: The second largest zone is lost for 10 minutes, early in the window.
    faults: [{kind: host_loss, zone_ranks: [2], at: 20m, duration: 10m}]
  - name: zone-flapping
    description: Half of the largest zone disappears three times for two minutes.
    faults:
      - {kind: host_loss, zone_ranks: [1], fraction: 0.5, at: 3h, duration: 2m}
      - {kind: host_loss, zone_ranks: [1], fraction: 0.5, at: 3h6m, duration: 2m}
      - {kind: host_loss, zone_ranks: [1], fraction: 0.5, at: 3h12m, duration: 2m}
  - name: rack-loss
    description: The largest rack is lost for an hour, and later the third largest.
    faults:
      - {kind: host_loss, rack_ranks: [1], at: 1h, duration: 1h}
      - {kind: host_loss, rack_ranks: [3], at: 3h, duration: 1h}
  - name: scattered-host-loss
    description: One host in twenty is lost, in every zone, early and again late in the window.
    faults:
      - {kind: host_loss, fraction: 0.05, at: 30m, duration: 40m}
      - {kind: host_loss, fraction: 0.05, at: 3h, duration: 40m}
  - name: hub-host-loss
    description: The most called service loses 40% of its hosts.
    faults: [{kind: host_loss, service_rank: {by: fan_in}, fraction: 0.4, at: 1h30m, duration: 20m}]
  - name: changed-host-loss
    description: The changed services lose 30% of their hosts.
    faults: [{kind: host_loss, services: changed, max_services: 100, min_service_hosts: 3, fraction: 0.3, at: 3h, duration: 45m}]

  # Bad config values.
  - name: bad-value-1
    description: A value that costs 30% more CPU reaches every host at once.
    faults: [{kind: bad_value, multiply: {cpu_cost: 1.3}, at: 1h, duration: 20m}]
  - name: bad-value-2
    description: A value crashes every host of the second most called service.
    faults: [{kind: bad_value, service_rank: {by: fan_in, from: 2}, set: {crash: always}, at: 2h, duration: 10m}]
  - name: bad-value-on-boot
    description: The largest services cannot boot, and a tenth of their hosts restart.
    faults:
      - {kind: bad_value, service_rank: {by: hosts, count: 10}, set: {crash: on_boot}, at: 1h, duration: 40m}
      - {kind: mass_restart, service_rank: {by: hosts, count: 10}, fraction: 0.1, at: 1h5m}
  - name: later-bad-push
    description: A later value that crashes the changed services goes through the staged pusher.
    faults: [{kind: bad_push, services: changed, max_services: 10, min_service_hosts: 3, set: {crash: always}, at: 30m, duration: 3h}]
  - name: changed-crashes
    description: A leak ends every process of the changed services once, one zone after another.
    faults:
      - {kind: bad_value, services: changed, max_services: 100, zone_ranks: [1], set: {crash_after: 100m}, at: 10m, duration: 3h}
      - {kind: bad_value, services: changed, max_services: 100, zone_ranks: [2], set: {crash_after: 100m}, at: 20m, duration: 3h}
      - {kind: bad_value, services: changed, max_services: 100, zone_ranks: [3], set: {crash_after: 100m}, at: 30m, duration: 3h}
      - {kind: bad_value, services: changed, max_services: 100, zone_ranks: [4], set: {crash_after: 100m}, at: 40m, duration: 3h}
      - {kind: bad_value, services: changed, max_services: 100, zone_ranks: [5], set: {crash_after: 100m}, at: 50m, duration: 3h}
      - {kind: bad_value, services: changed, max_services: 100, zone_ranks: [6], set: {crash_after: 100m}, at: 60m, duration: 3h}
  - name: bad-value-retries
    description: The widest callers retry without a budget while the most called services fail.
    faults:
      - {kind: bad_value, service_rank: {by: fan_out, count: 30}, set: {max_retries: 5, retry_budget: 5}, at: 1h30m, duration: 30m}
      - {kind: errors, service_rank: {by: fan_in, count: 3}, rate: 0.2, at: 1h40m, duration: 10m}

  # Demand.
  - name: surge-fleet
    description: External demand rises by half for 30 minutes.
    faults: [{kind: traffic_surge, factor: 1.5, at: 3h, duration: 30m}]
  - name: surge-spike
    description: External demand doubles for two minutes, less than provisioning takes.
    faults: [{kind: traffic_surge, factor: 2, at: 1h, duration: 2m}]
  - name: demand-drop
    description: Demand falls by 40%, the fleet scales in, and demand returns at once. On the main entry points it keeps swinging.
    faults:
      - {kind: traffic_surge, service_rank: {by: fan_out, count: 2}, factor: 0.6, at: 10m, duration: 10m}
      - {kind: traffic_surge, service_rank: {by: fan_out, count: 2}, factor: 0.6, at: 30m, duration: 10m}
      - {kind: traffic_surge, service_rank: {by: fan_out, count: 2}, factor: 0.6, at: 50m, duration: 10m}
      - {kind: traffic_surge, service_rank: {by: fan_out, count: 2}, factor: 0.6, at: 70m, duration: 10m}
      - {kind: traffic_surge, service_rank: {by: fan_out, count: 2}, factor: 0.6, at: 90m, duration: 10m}
      - {kind: traffic_surge, service_rank: {by: fan_out, count: 2}, factor: 0.6, at: 110m, duration: 10m}
      - {kind: traffic_surge, factor: 0.6, at: 130m, duration: 10m}
      - {kind: traffic_surge, service_rank: {by: fan_out, count: 2}, factor: 0.6, at: 150m, duration: 10m}
      - {kind: traffic_surge, service_rank: {by: fan_out, count: 2}, factor: 0.6, at: 170m, duration: 10m}
      - {kind: traffic_surge, service_rank: {by: fan_out, count: 2}, factor: 0.6, at: 190m, duration: 10m}
      - {kind: traffic_surge, service_rank: {by: fan_out, count: 2}, factor: 0.6, at: 210m, duration: 10m}
      - {kind: traffic_surge, service_rank: {by: fan_out, count: 2}, factor: 0.6, at: 230m, duration: 10m}
  - name: surge-entry-points
    description: Demand doubles on the services with the most callees.
    faults: [{kind: traffic_surge, service_rank: {by: fan_out, count: 10, max_fraction: 0.33}, factor: 2, at: 30m, duration: 45m}]
  - name: changed-surge
    description: External demand on the changed services rises by half, and then doubles.
    faults:
      - {kind: traffic_surge, services: changed, max_services: 100, factor: 1.5, at: 2h, duration: 20m}
      - {kind: traffic_surge, services: changed, max_services: 100, factor: 2, at: 2h20m, duration: 10m}
  - name: changed-load-ramp
    description: The load on the changed services rises until they need their largest size.
    faults: [{kind: load_ramp, services: changed, max_services: 5, rate: 0.65, at: 1h30m, duration: 100m}]
  - name: caller-outage
    description: The callers of the changed services crash for ten minutes, so those scale in, and then the calls return.
    faults: [{kind: bad_value, services: callers_of_changed, max_services: 5, set: {crash: always}, at: 2h, duration: 10m}]

  # Latency.
  - name: hub-slowdown
    description: The service with the most hard callers answers 500 ms late.
    faults: [{kind: slowdown, service_rank: {by: hard_fan_in}, latency: 500ms, at: 1h, duration: 20m}]
  - name: hub-timeouts
    description: The three most called services answer later than the default timeout.
    faults: [{kind: slowdown, service_rank: {by: fan_in, count: 3}, latency: 2s, at: 3h, duration: 4m}]
  - name: callee-slowdown
    description: The callees of the changed services are slow, first briefly and severely, then mildly.
    faults:
      - {kind: slowdown, services: callees_of_changed, latency: 700ms, at: 1h, duration: 4m}
      - {kind: slowdown, services: callees_of_changed, latency: 200ms, at: 2h, duration: 20m}

  # Errors.
  - name: hub-errors
    description: The service with the most hard callers fails 30% of its responses.
    faults: [{kind: errors, service_rank: {by: hard_fan_in}, rate: 0.3, at: 2h, duration: 15m}]
  - name: boot-dependency-outage
    description: The main boot dependencies fail while one host in twenty restarts.
    faults:
      - {kind: errors, service_rank: {by: boot_fan_in, count: 2}, rate: 1, at: 3h, duration: 8m}
      - {kind: mass_restart, fraction: 0.05, at: 3h1m}
  - name: callee-outage
    description: The callees of the changed services fail 90% of their responses for three minutes.
    faults: [{kind: errors, services: callees_of_changed, rate: 0.9, at: 1h30m, duration: 3m}]
  - name: callee-errors
    description: The callees of the changed services fail 40% of their responses.
    faults: [{kind: errors, services: callees_of_changed, rate: 0.4, at: 2h30m, duration: 15m}]

  # Probes.
  - name: false-health-zone
    description: Probes fail on half of the largest zone.
    faults: [{kind: false_health, zone_ranks: [1], fraction: 0.5, at: 1h, duration: 10m}]
  - name: false-health-brief
    description: Probes fail on 30% of all hosts for 20 seconds, less than the default threshold.
    faults: [{kind: false_health, fraction: 0.3, at: 2h, duration: 20s}]
  - name: changed-false-health
    description: Probes fail on every host of the changed services for 20 minutes.
    faults: [{kind: false_health, services: changed, min_service_hosts: 2, at: 2h, duration: 20m}]

  # Stale views.
  - name: stale-metrics
    description: The autoscaler sees five-minute-old metrics while demand on the largest services rises.
    faults:
      - {kind: telemetry_delay, delay: 5m, at: 2h, duration: 45m}
      - {kind: traffic_surge, service_rank: {by: hosts, count: 10}, factor: 1.4, at: 2h10m, duration: 20m}

  # The provisioner.
  - name: slow-provisioning-surge
    description: Provisioning takes three times as long while demand rises by 30%, and maintenance holds a tenth of any shared machines.
    faults:
      - {kind: provisioning_slowdown, factor: 3, at: 1h30m, duration: 40m}
      - {kind: traffic_surge, factor: 1.3, at: 1h35m, duration: 25m}
      - {kind: maintenance, rate: 0.1, at: 50m, duration: 80m}
  - name: slow-replacement
    description: The largest services lose 15% of their hosts while provisioning takes four times as long.
    faults:
      - {kind: provisioning_slowdown, factor: 4, at: 30m, duration: 1h}
      - {kind: host_loss, service_rank: {by: hosts, count: 20}, fraction: 0.15, at: 35m, duration: 45m}

  # Stalled controllers.
  - name: autoscaler-stall
    description: The autoscaler stalls while demand rises by a fifth.
    faults:
      - {kind: controller_stall, controller: autoscaler, at: 3h, duration: 40m}
      - {kind: traffic_surge, factor: 1.2, at: 3h10m, duration: 20m}
  - name: repair-stall
    description: Repair stalls while 3% of all hosts are lost, then meets the backlog.
    faults:
      - {kind: controller_stall, controller: repair, at: 1h, duration: 1h}
      - {kind: host_loss, fraction: 0.03, at: 1h40m, duration: 40m}
  - name: pusher-stall
    description: Membership pushes stall while the most called services replace a fifth of their hosts.
    faults:
      - {kind: controller_stall, controller: pusher, at: 2h, duration: 30m}
      - {kind: host_loss, service_rank: {by: fan_in, count: 5}, fraction: 0.2, at: 2h5m, duration: 15m}

  # Restarts.
  - name: restart-zone
    description: Every host in the largest zone restarts at once.
    faults: [{kind: mass_restart, zone_ranks: [1], at: 1h30m}]
  - name: slow-starts
    description: A quarter of all hosts restart at once, while starts take half as long again.
    faults:
      - {kind: slow_start, factor: 1.5, at: 3h, duration: 15m}
      - {kind: mass_restart, fraction: 0.25, at: 3h}
  - name: aged-hosts
    description: Every process with a limited lifetime reaches it within one minute. Maintenance reimages shared machines, a tenth at a time.
    faults:
      - {kind: aged_hosts, at: 2h, duration: 1m}
      - {kind: maintenance, rate: 0.1, at: 1h, duration: 3h}
  - name: changed-hangs
    description: The processes of the changed services hang, a fifth at a time. Only a restart ends a hang.
    faults:
      - {kind: hang, services: changed, max_services: 20, cohort: 1, at: 1h}
      - {kind: hang, services: changed, max_services: 20, cohort: 2, at: 1h30m}
      - {kind: hang, services: changed, max_services: 20, cohort: 3, at: 2h}
      - {kind: hang, services: changed, max_services: 20, cohort: 4, at: 2h30m}
      - {kind: hang, services: changed, max_services: 20, cohort: 5, at: 3h}
  - name: changed-restart
    description: A third of the hosts of the changed services restart, and later do so again, very slowly.
    faults:
      - {kind: mass_restart, services: changed, fraction: 0.33, at: 30m}
      - {kind: slow_start, services: changed, factor: 4, at: 3h30m, duration: 2m}
      - {kind: mass_restart, services: changed, fraction: 0.33, at: 3h30m}
  - name: caller-restart
    description: Half of the hosts of the callers of the changed services restart cold.
    faults: [{kind: mass_restart, services: callers_of_changed, fraction: 0.5, at: 2h30m}]
  - name: restart-storm
    description: A fifth of the most called service crashes and restarts at 100 times its normal event rate.
    faults: [{kind: restart_loop, service_rank: {by: fan_in}, fraction: 0.2, factor: 100, at: 1h, duration: 30m}]
  - name: changed-restart-loop
    description: A quarter of the hosts of the changed services crash and restart for ten minutes.
    faults: [{kind: restart_loop, services: changed, max_services: 100, fraction: 0.25, factor: 5, at: 1h, duration: 10m}]
