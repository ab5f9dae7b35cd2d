defaults: {platform.max_repairing: 0.5}
services:
  # A node that fails to boot is taken for bad hardware. Its peers restart their guests when membership changes.
  compute-node: {reload: restart, repair.restarts_before_reimage: 0, repair.max_unhealthy: 0.25, autoscaler.enabled: false}
