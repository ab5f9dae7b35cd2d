# idle-calls-fail-import

- Found by: an independent tester (a model), as a lead.
- Got: A preset exited with 2 if no call had a positive rate.
- Cause: The check for a user's wrong query also applied to the preset's own.
- Fix: The preset imports no calls then.
- Test: `TestKubernetesPresetIdentifiesWorkloadsAndTheirLimits`.
