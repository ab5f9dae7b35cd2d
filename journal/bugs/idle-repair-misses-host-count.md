# idle-repair-misses-host-count

- Found by the developers (models), who had documented it as an exception.
- Trigger: A repair executable waits for a change, or declares `polling`, while no host fails and the service is scaled.
- Got: It is not called, so its decisions can differ from those of a controller that really polls.
- Cause: The model dropped the change condition of an idle repair controller, which is valid only for the stock one, and a new host did not set it.
- Fix: A process is called whenever its host counts or settings change. This is part of model version 6.
- Test: TestIdleRepairProcessObservesEveryHostCount.
