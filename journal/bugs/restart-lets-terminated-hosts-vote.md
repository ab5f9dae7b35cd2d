# restart-lets-terminated-hosts-vote

- Found by: a tester of recorded histories (a model), at 47b591d7.
- Symptom: Within 10 s of a server's start, terminated hosts outvoted an adoption, and their drift refused a start.
- Cause: A new server takes every host with a record for a reconnecting one, and those count as part of the fleet.
- Fix: An adoption, a release and a start wait until the unrecorded hosts of their services have connected or timed out, during the first 20 s of a server. Ignoring those hosts at once was rejected: it would hide the drift of one that is newer than the recording.
- Test: `TestNewServerWaitsUntilUnrecordedHostsHaveConnectedOrLeft`
- Cost: Such a command can wait 10 s after a restart. The admission of a Kubernetes edit does not wait.
