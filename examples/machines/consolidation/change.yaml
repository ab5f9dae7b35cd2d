# The machines are 62% requested, and three of them have one instance each.
name: pack-machines
services: all
set: {node_autoscaler.min_utilization: 0.95}
