# starved-verdict-blocks-urgent-rehearsal

- Found by a developer (a model), as a regression of [higher-priorities-starve-a-rehearsal](higher-priorities-starve-a-rehearsal.md).
- Trigger: A batch rehearsal with long runs has had no core for a minute, on a small cluster.
- Got: Urgent rehearsals wait until its run has ended.
- Cause: The starved verdict got the urgent priority, and with it a core that no urgent task could take.
- Fix: It keeps its priority, and executes in addition to the runs that have the cores. No more urgent task waits or pauses for it, but those on its worker are slower.
- Not possible: A group executes one run of a divided fleet at a time. There a starved run either takes a turn before more urgent ones, as it does, or never ends.
- Later (K79): A starved rehearsal got one verdict a minute however short those were, so 50 took 50 minutes. The next promotion now follows after nine times the last one's duration, and at most a minute.
  In the scheduler's simulation, 50 verdicts of 0.2 s end within 6 minutes beside an urgent backlog (`TestStarvedRehearsalGetsAShareOfACore`). That costs the more urgent work up to a tenth of one core, or of a divided fleet's time.
- Test: TestUrgentTaskDoesNotWaitForAStarvedOne, TestOneStarvedRunExecutesBesideMoreUrgentOnes.
