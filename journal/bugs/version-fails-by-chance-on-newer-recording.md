# version-fails-by-chance-on-newer-recording

- Found by CI: `TestGate/recording` failed twice in about 45 runs.
- Trigger: a reviewed image of eight pods that start in 15 s, with the probes of `helm create`; then a recording with the same samples and other timestamps.
- Got: the webhook refuses, because `no-fault` fails `crash_containment`. With the envelope stated, 6 of 100 such recordings fail. Load played no part: the timestamps seed the model.
- Cause 1: the crash pair also had the envelope. At 1.25 times the startup time, the liveness probe killed every boot of a slow canary before it reached the crash.
  A host that is always starting gives no evidence, so the stage was repeated on a second host.
- Cause 2: the webhook kept the fit of the review's recording, where a start fits again.
- Fix: the crash pair has no envelope (0 of 300 recordings fail), and the webhook fits again. The new rehearsal has the review's bindings.
- Not built: counting a killed boot as a failure in simulated stages. It would reverse harmless versions on the same 6% of recordings.
- A later find: the new fit's ID had the minute of the request, so one that ran across a full minute was submitted twice, and a retry could get the other rehearsal. With a period of 200 ms, that failed
  `TestAVersionGetsANewEnvelopeOnANewerRecording` in 3 of 12 runs. A request now takes the earlier fit if that runs or has passed.
- Tests: `TestRequestsOfLaterMinutesShareARefit`, `TestCrashContainmentDoesNotAssumeTheEnvelope`, `TestAVersionGetsANewEnvelopeOnANewerRecording`.
- Changed tests: the recordings of `test/review` and `test/kubernetes` have fixed timestamps. `TestGate/recording` states its envelope's `cpu_cost`, because twin would narrow its own on the overloaded recording, and admit the edit.
