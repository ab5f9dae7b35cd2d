defaults: {platform.max_repairing: 0.5}
services:
  # The instance group replaces any number of unhealthy hosts. A new host asks the site which release to run.
  ci-site: {repair.max_unhealthy: 1}
