# evicted-pods-stay-failed-hosts

- Found by: an independent tester (a model).
- Got: Evicted pods were failed members until the end of the window.
- Cause: Only the phase `Succeeded` ended a membership, but an evicted pod's object stays with the phase `Failed`.
- Fix: Both phases end it, in one expression that the query of free capacity shares.
- Test: `TestKubernetesPresetIdentifiesWorkloadsAndTheirLimits`.
