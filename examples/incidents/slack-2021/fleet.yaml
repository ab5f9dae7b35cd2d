defaults: {platform.provision_rate: 1}
services:
  chat-edge: {request_timeout: 10s}
  chat-web: {request_timeout: 10s, autoscaler.min_hosts: 6, autoscaler.scale_down_window: 30m}
