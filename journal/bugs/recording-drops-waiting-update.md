# recording-drops-waiting-update

- Found by: a reader of the code (a model), K116. Reproduced in `test/gate`.
- Got: A staged cut of CPU was admitted, and a recording ended before its first pod. A rollout then tripled the calls to that service on its old capacity.
- Cause: An admitted edit counted until the next recording, but a recording has a template only from its first ready pod on.
- Fix: It also counts while its rollout has no stage, and for a recording that ends within two minutes of the start of an unclosed first stage.
- Test: `TestRecordingBeforeTheFirstPodKeepsAnAdmittedEdit`.
- Cost: A recording from those two minutes may have the edit already. A related change must then also pass with it applied twice, until the next recording.
