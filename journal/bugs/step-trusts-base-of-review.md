# step-trusts-base-of-review (open)

Found by a developer (a model). A step of Argo Rollouts or Flagger needs a review whose head has the workload's pod template. Nothing compares the review's base with the stable version.
If an unreviewed commit changes the image, the review of a later commit, such as one of a ConfigMap, lets that image advance. In a gated namespace the webhook refuses the image first.

- Rejected: requiring a review that edits the pod template. Flagger also starts a canary for a ConfigMap, and the review of any other field would still cover the image.
- Not built: the controller sends the stable template, from Flagger's primary or Argo's stable ReplicaSet. Both rewrite it (labels, the names of ConfigMaps and Secrets), which needs tests against the real controllers.

Test: `TestAStepNeedsAReviewThatStartsAtTheStableVersion`, an expected failure.
