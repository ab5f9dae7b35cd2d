name: shallow-health-check
services: [ci-site]
set: {health_check: shallow, repair.probe_period: 8s}
