# yaml-address-list-loses-comment

- Found by: an independent tester (a model).
- Symptom: `peers: [10.0.0.1:80] # comment` lost its comment, and before an anchored key every write failed.
- Cause: The fix of yaml-flow-timestamp-blocks-every-write took an address for a time, and changed the style after the comments were placed.
- Fix: Styles are chosen first, and only for times.
- Test: `TestWriteValuesKeepsYAMLValuesAndComments`.
