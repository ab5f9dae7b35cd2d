# The reverts of a zone's exception and of its rollout leave false drift

- Found by an independent tester (a model).
- Trigger: fleet.yaml has `mode: old`. A sets `new` everywhere. B sets zone-b back to `old`. B and then A are reverted.
- Got: all hosts have `old`, but `config show` keeps `mode new, all hosts in zone-b (adopted)`. Those hosts have drift, also after a new recording, and the gate refuses every start on the service. A rehearsal of the committed config presumably gives zone-b the reverted value.
- Cause: internal/push/rollout/config.go. UncommitSettings leaves a zone correction (Corrects `old`, Value `new`), and RedirectCorrections updates only corrections whose Zone equals that of the reverted setting.
- Fix: The revert of a setting of all zones also redirects the corrections of single zones, and removes those that then change nothing.
- Test: TestRevertsLeaveNoCorrectionOfAZoneThatHasTheGivenValue.
