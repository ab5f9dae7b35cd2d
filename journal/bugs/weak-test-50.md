# Operations that never ran under faults

- Found by a model that audited the journal and the history, at a6dcb8e. Judged by a model that wrote none of the original changes.
- Got: The harness reverted a completed rollout only in a race, and never repeated an acknowledged request.
- Outcome: Partly fixed. `faultcheck run --late-requests` adds both, and the checker requires a request for each revert in a rollout's history. Two of five runs of `scripts/check-faults` use it.
- Test: A new history in TestEachDefectFailsItsCheck.
- Remains: Faulty controllers, a process pusher, log compaction, changing membership, 40,000 agents, clones, secrets and chunk collection still do not run under the harness's faults. No power loss was repeated.
