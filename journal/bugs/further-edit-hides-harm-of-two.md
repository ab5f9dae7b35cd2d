# further-edit-hides-harm-of-two

- Found by: a developer (a model), by reading, and then with the metamorphic search: 1 of its first 80 seeds.
- Symptom: An edit of a caller and one of its callee fail together, and pass beside a third, harmless edit of other services.
- Cause: Each edit was a part, and so were all modelled edits together, but no two of three.
- Fix: Every two edits are a part. Of more than 64 pairs, the 64 count whose services send each other the largest share of their load.
- Tests: `TestTwoHarmfulEditsStayBlockedBesideOtherEdits` (the search; seed 24 failed), `TestTwoEditsGetTheirOwnFaultsBesideOthers`.
- Cost: None for up to two edits. Otherwise up to 64 further parts in the relative scenarios, which never take a change beyond the 256 that need no approval.
  On a `busy` fleet of 400 hosts, one run each: five different edits take 12.4 core-seconds instead of 7.3, and twenty take 50 instead of 17.
- Limit: Three edits, or two services of one edit, are still no part.
