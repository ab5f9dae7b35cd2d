# cadvisor-gaps-misread

- Found by: an independent tester (a model), as a lead, twice.
- Got: A restarted container kept its predecessor's CPU for four minutes. An outage of cAdvisor in the last five to ten minutes read as a scale-down.
- Cause: `irate` prolongs an ended series. The import took the maximum of a container's series, and allowed five more minutes without samples.
- Fix: A container's latest series holds. Any ready sample after a pod's last CPU value is a partial result.
- Test: `TestRestartedContainerLosesItsPredecessorsCPU`, `TestKubernetesPresetIdentifiesWorkloadsAndTheirLimits`.
