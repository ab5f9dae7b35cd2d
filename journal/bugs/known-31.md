# known-31

Found by a developer (a model), in the documents and the code.

- **A reverse stage has no verdicts of its own. It breaks no promise:** promise 3 asks only for the `rollback` verdict, and a rollback must work without a worker.
- **A catch-up stage has none. Fixed:** catch-up-has-no-verdicts.md. A completion without all hosts is rehearsed (`TestCompletionWithoutAllHostsNeedsVerdicts`).
  - First attempt: let `NeedsVerdicts` cover these stages. Each reimaged host would wait for a worker and a whole rehearsal, against the promise that it catches up within seconds.
  - Second attempt (641e531): rehearse the gained scenarios on the completion's snapshot, for hosts that never had the values. It was undone, because it left hosts
    behind for ever in plain use: new-service-scenario-blocks-catch-up.md and replaced-value-blocks-catch-up.md. A fix must rehearse the values that are still committed on the newest recording.
- **Mixes within a stage or a revert are not rehearsed. It breaks no promise,** which is about each stage's resulting mix. A stage of n hosts has 2^n others.
- **A recording is assumed never to reflect a reverted value. Fixed:** recording-ignores-reverted-value.md.
- **Editing `controllers` in `fleet.yaml` needs no rehearsal. It breaks no promise.** That file states which controller the fleet runs, and twin deploys none.
  `twin snapshot create` reports the replacement, as docs/reference/controllers.md promises.
