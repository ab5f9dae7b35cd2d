# known-28

Found by a developer (a model), in the documents.

- **An agent over 48 hours behind rejected a new relay certificate.** Certificates were valid from 48 hours before their issue. They are now valid
  from 1970: the start protects nothing, because a key does not exist before its issue. An existing authority keeps its start, which matters only to a
  clock from before the cluster's creation. Test: `TestNewCertificateIsValidOnASlowClock`.
- **A failing webhook message holds back later ones.** That is the promise of docs/reference/webhook.md: messages arrive at least once, and later ones wait.
  A receiver drops a message with status 400, 413 or 422, and nothing else waits for it. Skipping a message would break the promise.
  Test: `TestWebhookRepeatsMessagesUntilTheyAreDelivered`.
- **`events.jsonl` is never rotated.** It breaks no promise: docs/reference/agents.md promises the events and `copytruncate`, and no size. The file grows by one
  line for each apply, halt or expired permit. A rotation by the agent would delete promised events.
