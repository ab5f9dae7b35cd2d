# status-reports-renewed-certificate

Found by an independent tester (a model). Status still said RENEW after a renewal.

- Cause: an open connection kept the certificate of its handshake until that expired.
- Fix: a dialer whose expiring certificate is renewed reconnects after a random delay of up to ten seconds.
- Test: `TestDialerReconnectsAfterItsExpiringCertificateIsRenewed`
- Cost: the reconnection that the expiry would have forced comes earlier.
