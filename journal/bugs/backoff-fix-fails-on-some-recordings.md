# backoff-fix-fails-on-some-recordings (open)

- Found by a developer (a model), with the seeded property that every stock incident's fix passes or needs an approval.
- Got: The fix of google-cloud-2025 fails its own scenario on 5 of 100 varied recordings. Model version 6 failed it on 9 of the same 100.
- Cause: A restart backoff ends the herd, but delays the recovery. On recording 18, the worst five minutes of api-frontend fail 17 points more, beside 72% in the control:
  1.7 margins, with an interval from 1.3 to 2.0. So the verdict is right about the model.
- Attempt: I looked for a benefit that could make this a side effect. The change is no fix by the rule, because it alters nothing without a fault. Nor does its service fail fewer requests
  in this scenario: `failed_requests` is 0.7 margins worse. Wider margins during an outage would pass it, but outage-widens-margin-of-modelled-change shows the harm that they passed.
- Expected failure: TestTheBackoffOfGoogleCloud2025PassesOnAnotherRecording.
