# absent-host-keeps-flat-name-that-others-nest (open)

- Found by: a tester of config files (a model).
- Symptom: `"org.hibernate"` is removed and set again. The staged hosts get `org: {hibernate: debug}`, and a host that missed both keeps the dotted name, without drift.
- Cause, by reading: A name's form comes from the file at the write. The catch-up merges both steps into one, and no comparison reads `Leaf.DottedNames`.
- Attempts: None, for lack of time.
- Expected failure: `TestAbsentHostGetsTheFormOfANameThatWasRemovedAndSetAgain` of `test/pushsim`.
