# init-container-cpu-counts-as-demand

- Found by: an independent tester (a model).
- Got: Pods without a limit that use half of their request read 5.6% throughout, so 1.5 times their CPU passed.
- Cause: `irate` repeats an ended init container's last rate for five minutes, and the import added every container. That peak set the capacity. An init container's memory counted too.
- Fix: Only the pod's listed containers and native sidecars count. Cost: the memory query returns a series for each container.
- Test: `TestEndedInitContainerIsNoDemand`.
