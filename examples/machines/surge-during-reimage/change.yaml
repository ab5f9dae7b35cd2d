# The recorded machines have room for every surge so far, so the reserve seems unnecessary.
name: no-headroom
services: all
set: {node_autoscaler.headroom: 0}
