# accept-resets-baselines-of-other-services

- Found by an independent tester (a model), in an unreleased fix.
- Trigger: An inert key is pushed to all services, with an approved `accept` for one.
- Got: Another service's blocked small step passes.
- Cause: An `accept` moved the baseline of every service of its rollout.
- Fix: It moves that of the services that it names. Others need a modelled edit, and a call to or from a named service, or an `accept` for the whole fleet.
- Test: TestAcceptMovesNoBaselineOfAnUnrelatedService.
