# The health check should notice a broken database connection, and sooner.
name: deep-health-check
services: [ci-site]
set: {health_check: deep, repair.probe_period: 8s}
