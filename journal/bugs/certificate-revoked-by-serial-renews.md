# certificate-revoked-by-serial-renews

- Found by a tester of access control (a model), at 60fe4f96.
- Got: a copy of an enrolled certificate that was revoked by its serial number renewed itself, if the host had renewed since.
- Cause: only the latest serial number of an enrollment was compared with the revocations, and all renewals share one key.
- Fix: a renewal's serial number differs from its predecessor's only in the last 12 digits, so every process can tell from any one which certificates have its key. A stored list of serial numbers was the alternative; it would have needed a ledger change, and relays would not have known it.
- Test: TestARevocationEndsTheKeyThroughRenewalsAndEnrollments, TestASerialNumberRevokesTheRenewalsOfItsKeyOnly.
- Cost: of the serial numbers that 0.5.0 issued, only the latest identifies the key. The others expire within 48 hours of the upgrade.
