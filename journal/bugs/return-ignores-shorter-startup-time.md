# return-ignores-shorter-startup-time

- Found by: a reviewer (a model), as a lead of K110.
- Symptom: Version 1 starts in 60 s, and version 2 in 10 s. After a push of `startup_time: 10s`, the return to version 1 was rehearsed with 10 s.
- Cause: Stages measure no start below half of the stated time. Version 2 therefore had no measurement, and the return's factor was 1.
- Fix: Without a measurement of what it undoes, a return's factor is its own measured time, divided by the one that the rehearsal has now.
- Test: `TestAReturnHasItsStartupTimeAfterAPushOfAShorterOne`.
- Cost: None. A revert keeps its more lenient factor, because nobody can approve it.
