# certificates-cannot-be-revoked (open)

Found by a reviewer (a model). A leaked certificate is valid until it expires.

Considered: treating a newer certificate of one name as a revocation. The processes of a role may share a name, and a renewal reaches them at
different times, so that would cut off honest ones. Revocation needs a command, and a list that relays and agents get without a majority:
a new feature. Replacing the authority has the same effect without an interruption, and closes the open connections.

Test: `TestReplacedCertificateIsRefused`, an expected failure.
