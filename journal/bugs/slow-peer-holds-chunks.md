# slow-peer-holds-chunks

- Found by: a tester of execution (a model), as a lead from the code. A test in virtual time confirmed it.
- Symptom: A peer that accepted requests for chunks and sent them very slowly delayed a worker's snapshot by 2 minutes for each attempt.
- Cause: A chunk is requested from one source at a time, and the peer's heartbeats kept that request alive until its timeout.
- Fix: After 5 s without any chunk, a download gives up the peers that hold its requests, and asks other sources.
- Test: `TestPeerThatHoldsItsRequestsIsReplaced`.
- Cost: a worker whose own link delivers no chunk in 5 s downloads the rest from the servers.
