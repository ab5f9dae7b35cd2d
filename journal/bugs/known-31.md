# known-31

Found by a developer (a model), in the documents and the code.

- **A reverse stage has no verdicts of its own. It breaks no promise:** promise 3 asks only for the `rollback` verdict, and a rollback must work without a worker.
- **A catch-up stage has none. Partly fixed, and open.** A completion without all hosts is rehearsed (`TestCompletionWithoutAllHostsNeedsVerdicts`). A catch-up stage
  with a host that never had the values needs the current policy's verdicts on that snapshot, and the gate rehearses those that are missing
  (`TestHostThatMissedARolloutWaitsForTheVerdictsOfAStricterPolicy`). Open: a later policy does not apply to reimaged hosts, or once that snapshot is deleted.
  Attempt: let `NeedsVerdicts` cover all catch-up stages. It was not kept: each reimaged host would wait for a worker and a whole rehearsal, against the promise that
  it catches up within seconds. A failure would also leave it on its image's config, which no rehearsal has. Expected failure: `TestCatchUpStageNeedsVerdicts`.
- **Mixes within a stage or a revert are not rehearsed. It breaks no promise,** which is about each stage's resulting mix. A stage of n hosts has 2^n others.
- **A recording is assumed never to reflect a reverted value. Fixed:** recording-ignores-reverted-value.md.
- **Editing `controllers` in `fleet.yaml` needs no rehearsal. It breaks no promise.** That file states which controller the fleet runs, and twin deploys none.
  `twin snapshot create` reports the replacement, as docs/controllers.md promises.
