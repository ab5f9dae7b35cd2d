# known-28

Found by a developer (a model), in the documents.

- **An agent over 48 hours behind rejected a new relay certificate.** Certificates were valid from 48 hours before their issue. They are now valid
  from 1970: the start protects nothing, because a key does not exist before its issue. An existing authority keeps its start, which matters only to a
  clock from before the cluster's creation. Test: `TestNewCertificateIsValidOnASlowClock`.
- **A failing webhook message held back later ones.** [It is now deferred](failing-message-blocks-webhook.md).
- **`events.jsonl` was never rotated.** It grew by a line for each apply, halt or expired permit. At 16 MiB, or 16 KiB for each stand-in host, it now replaces `events.jsonl.1`.
  Test: `TestEventLogKeepsItsLatestEventsInTwoFiles`. Cost: a host keeps only its latest 80,000 or more events.
