# console-drops-secret-of-suggestion

- Found by: an independent tester (a model).
- Got: "Rehearse this change" submitted an alternative without its secret keys, so all hosts got a new `db_user` with the old `db_password`.
- Cause: The console withheld the button if the change had a placeholder, but the server removes secret keys instead.
- Fix: It reads the notice in the description, which stored searches and older servers have too.
- Test: `TestAlternativeWithoutItsSecretKeysHasNoButton`, in a browser.
