# webhook-retries-on-dead-connection

- Found by: an independent tester (a model).
- Trigger: An HTTPS receiver speaks HTTP/2. Its open connection goes silent, as after a stuck proxy or a lost NAT entry, while new connections work.
- Got: For the 140 s of the test every attempt uses the silent connection, and a halt's message never arrives. The case takes 150 s.
- Cause: internal/cluster/server/webhook.go uses `http.DefaultTransport`, which sends no HTTP/2 health checks and keeps a connection after a request's timeout.
- Fix: The transport pings HTTP/2 connections.
- Test: `TestWebhookAbandonsASilentConnection`.
