# token-named-as-the-gate

Found by an independent tester (a model). A token could be named `the gate`. Its rehearsals then got no webhook message, and its halts counted as the gate's.

- Cause: submitters and the cluster's own actors share one namespace.
- Fix: a new token cannot have the name of the gate or of a restore, in any case, spacing or Unicode compatibility form. Letters of other scripts
  can still look alike; the cluster compares names exactly, so they gain no right.
- Test: `TestTokenCannotHaveTheNameOfAnInternalActor`
- Later: `twin`, which the history shows for events without an actor, was still free. It is reserved too. An existing token keeps its name.
