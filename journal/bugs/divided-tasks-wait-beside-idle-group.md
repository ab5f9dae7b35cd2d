# divided-tasks-wait-beside-idle-group

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: On a divided fleet, one long run occupies a group of workers, and another rehearsal follows.
- Got: Half of its tasks wait behind that run while the other group idles.
- Cause: Placement compared single workers, though a group executes one run at a time, and no divided task got a second attempt. Prewarming filled every group's queue for the same reason.
- Fix: Workers report which fleets they divide. Placement prefers the least busy group, speculative tasks need an idle one, and a waiting task gets a second attempt there.
- Test: TestDividedTasksDoNotWaitBesideAnIdleGroup, TestPrewarmingGivesEachDividedGroupOneTask.
