# removed-authority-keeps-dialed-connection

Found by an independent tester (a model). Agents stayed connected to a relay whose authority they had removed, and applied its values.

- Cause: only accepted connections were checked again after the handshake.
- Fix: `pki.NewClientConn`, which both dialers use, puts dialed connections into the same table.
- Test: `TestDialerClosesTheConnectionOfARemovedAuthority`
- Cost: none.
