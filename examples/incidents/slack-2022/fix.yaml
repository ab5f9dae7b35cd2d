name: upgrade-consul-in-smaller-stages
services: [memcached]
set: {consul_version: 2}
rollout: [{budget: 1, bake: 10m}, {budget: 10%, bake: 10m}]
