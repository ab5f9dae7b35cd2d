# adopt-pins-reverted-value-on-behind-host

- Found by: an independent tester (a model).
- Symptom: after a restore and an adoption, hosts that had never had the reverted value got it, outside any stage.
- Cause: the adoption kept each other host's desired value in a layer, also if that host lacked it.
- Fix: a host that is behind counts with the value that it holds, and follows the value that the adoption commits.
- Test: `TestHostThatIsBehindFollowsAnAdoptedValue`.
