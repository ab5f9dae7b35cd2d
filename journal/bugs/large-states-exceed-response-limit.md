# large-states-exceed-response-limit

- Found as a lead by an independent tester (a model), at a6dcb8e, and confirmed by the test.
- Trigger: A controller answers many small inputs with valid states of up to 1 MiB.
- Got: Its response exceeds 64 MiB, which counts as invalid output.
- Cause: Only the size of the inputs limited a batch.
- Fix: After an oversized response, a new process gets the remaining inputs 32 at a time.
- Test: TestLargeValidStatesDoNotExceedTheResponseLimitTogether.
