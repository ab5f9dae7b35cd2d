# moved-host-gets-own-yaml-value-as-string

- Found by: an independent tester (a model).
- Symptom: A host that moved to another service got its own `tls: off` back as `"off"`.
- Cause: Saved spellings were used only by reverts.
- Fix: A spelling that was saved in another service is used too.
- Test: `TestMovedHostGetsItsOwnSpellingBack`.
- Rejected: using spellings for every write would give the boolean `off` to a change that sets the string.
