# commented-spare-counts

- Found by: an independent tester (a model).
- Got: the row `#spare-99,,z0` of hosts.csv added a spare.
- Cause: `#` was part of the name.
- Fix: Such a row is an error.
- Test: `TestCommentedHostRowIsRefused`.
