# Append this to fleet.yaml, and copy the twin binary into the fleet directory,
# to run the three stock controllers as processes.
controllers:
  autoscaler: {executable: ./twin, args: [controller, serve, autoscaler]}
  repair: {executable: ./twin, args: [controller, serve, repair]}
  pusher: {executable: ./twin, args: [controller, serve, pusher]}
