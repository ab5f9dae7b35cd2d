name: slower-scale-in
services: [chat-web]
set: {autoscaler.scale_down_window: 25m}
