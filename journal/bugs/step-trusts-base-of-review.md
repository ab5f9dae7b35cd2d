# step-trusts-base-of-review

Found by a developer (a model). A step of Argo Rollouts or Flagger needs a review whose head has the workload's pod template. Nothing compares the review's base with the stable version.
If an unreviewed commit changes the image, the review of a later commit, such as one of a ConfigMap, lets that image advance. In a gated namespace the webhook refuses the image first.

- Rejected: requiring a review that edits the pod template. Flagger also starts a canary for a ConfigMap, and the review of any other field would still cover the image.
- Fix: the controller sends the stable template, from Flagger's primary or Argo's stable ReplicaSet. Its pods' spec must be that of the review's base, or of the new version.
  The comparison ignores Flagger's suffix `-primary`, and the anti-affinity that Argo Rollouts adds. The tests imitate both copies; the real controllers did not run.

Tests: `TestAStepNeedsAReviewThatStartsAtTheStableVersion`, `TestGate/steps`.
