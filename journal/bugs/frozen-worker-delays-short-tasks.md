# frozen-worker-delays-short-tasks (open)

Found by a reviewer (a model), as a test limit that the redesign had raised from 500 to 800 ms.

It breaks no promise. The manual says that a silent worker's tasks are assigned again after 0.35 s, and they are. The frozen worker is the only holder of their control,
which takes 0.3 s to compute again. So 500 ms needs a silence timeout below 0.18 s, which is under two keep-alive intervals, or a second holder of every control.
The second doubles the controls' cost, and is speed work.

Failed attempt: a silence timeout of 0.15 s. The rehearsal still waited 550 ms, and healthy workers repeated controls:
TestRehearsalsUsePrewarmedControlRunsAcrossLeaders failed with 64 runs.

Under a backlog another worker has become a holder by then, and with [the express level](../express-level.md) TestFrozenWorkerDelaysShortTasksByUnderHalfASecond passes.

Test: TestFrozenWorkerDelaysItsTasksByHalfASecondAndTheirControl, an expected failure that still enforces 800 ms.
