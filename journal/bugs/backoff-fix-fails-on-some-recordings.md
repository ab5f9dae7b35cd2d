# backoff-fix-fails-on-some-recordings (open)

- Found by a developer (a model), with the seeded property that every stock incident's fix passes or needs an approval.
- Got: The fix of google-cloud-2025 fails its own scenario on 5 of 100 varied recordings. Model version 6 failed it on 9 of the same 100.
- Cause: A restart backoff ends the herd, but delays the recovery. On recording 18, the worst five minutes of api-frontend fail 17 points more, beside 72% in the control:
  1.7 margins, with an interval from 1.3 to 2.0. So the verdict is right about the model.
- Attempt: I looked for a benefit that could make this a side effect. The change is no fix by the rule, because it alters nothing without a fault. Nor does its service fail fewer requests
  in this scenario: `failed_requests` is 0.7 margins worse. Wider margins during an outage would pass it, but outage-widens-margin-of-modelled-change shows the harm that they passed.
- Expected failure: TestTheBackoffOfGoogleCloud2025PassesOnAnotherRecording.
- Attempt at the example: I tried other values on the same 100 recordings. A `repair.max_backoff` of 30s, 1m or 2m fails on all of them. A `repair.backoff` of 4s fails on 2, and needs an approval on 1, against 5 and 18 at 8s.
  No value passed on all.
