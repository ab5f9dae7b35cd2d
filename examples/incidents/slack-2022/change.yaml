# The upgrade restarts a quarter of the caches at a time, and a restarted cache is empty.
name: upgrade-consul
services: [memcached]
set: {consul_version: 2}
rollout: [{budget: 1, bake: 10m}, {budget: 25%, bake: 10m}]
