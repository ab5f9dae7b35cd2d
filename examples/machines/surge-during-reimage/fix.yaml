# A smaller reserve still replaces the machines that a reimage has taken.
name: less-headroom
services: all
set: {node_autoscaler.headroom: 0.4}
