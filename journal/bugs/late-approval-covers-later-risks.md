# late-approval-covers-later-risks

- Found by a tester (a model), by reading. It is the rest of K111.
- Symptom: A request of `twin approve` that reached a server after the command had given up covered the risks of that later time, which nobody saw.
- Fix: The client reads the admission, and names its state. After a conflict it reads again, and then prints what it has covered. A request to the API without `expected_state` stays unconditional, as documented.
- Test: `TestAnApprovalNamesTheStateThatItHasRead`.
- Cost: One more request.
- The same lead named a deposed leader's late fit. Both leaders derive it from the same saved verdicts, and it changes no ended rehearsal: `TestALateFitChangesNoEndedRehearsal`.
