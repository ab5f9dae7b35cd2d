# failing-message-blocks-webhook

- Found by: a developer (a model), in the documents (K80). [An earlier attempt](known-28.md) kept it, because skipping a message breaks the promise of delivery.
- Symptom: A receiver that answered one message with 500 got no later one, not even a halt.
- Cause: One cursor ordered all messages.
- Fix: After two minutes of a status that can concern one message, that message is deferred and repeated each minute. The ledger's cursor stays before it.
  Deferred messages go first until the receiver has accepted another, so an outage keeps the order. One is dropped only if it is a day old and fails while others succeed.
- Test: `TestMessageThatKeepsFailingBlocksNoLaterOneAndIsRepeated`, `TestOutageOfAnyLengthKeepsEveryMessageInOrder`, `TestWebhookDeliversABacklogInOrder`.
- Cost: while a message is deferred, a new leader repeats the later ones. A message that only times out still blocks later ones, since that looks like an outage.
