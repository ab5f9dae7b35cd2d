# halt-skips-distant-server

- Found by: an independent tester (a model).
- Symptom: A halt missed the only server that the relays reached.
- Cause: The client cancelled its handshake after 0.5 s.
- Fix: It waits up to 3 s, so the command returns later if a server does not answer.
- Test: only the tester's script; there is no Go test yet.
