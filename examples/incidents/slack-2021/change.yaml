# Releasing idle hosts sooner saves money.
name: faster-scale-in
services: [chat-web]
set: {autoscaler.scale_down_window: 1m}
