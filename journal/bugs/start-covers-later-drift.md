# start-covers-later-drift

- Found by: a developer (a model), in the code.
- Symptom: An edit between the last admission check of a start and its commit needed no approval, if the service already had approved drift or drift on a departed host.
- Cause: The gate knew only the names of the services with approved drift.
- Fix: The admission gives the gate the differences that it has judged. Any other one repeats the admission.
- Test: `TestStartCoversOnlyTheDriftThatItsAdmissionHasSeen`
- Cost: None.
