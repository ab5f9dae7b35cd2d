# status-omits-expiring-agent-certificates

Found by an independent tester (a model). `twin status` reported no agent's certificate.

- Cause: it listed the clients of one server, and agents connect to relays.
- Fix: a relay adds the certificate's expiry to each presence.
- Test: `TestStatusAndLogsReportExpiringAgentCertificates`
- Cost: a new presence field, and about 80 bytes of status for each expiring agent.
