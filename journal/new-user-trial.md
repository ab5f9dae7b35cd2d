# Trying the product as a new user

A model that had written none of the code followed the README and then the manual, on one machine.

| Trial | Result |
|---|---|
| Debian's Prometheus, filled with synthetic node_exporter series of 12 hosts; import, rehearse, explain, replay, console | Worked, with the findings below |
| `twin init`, then 3 servers, a worker, 2 relays and 4 real agents started by hand | Push, halt, resume, revert and the rollback after a failed health command left the expected config files |
| `twin halt --all` with 2 of 3 servers killed | Exit code 3; all 19 hosts recorded it, and it committed after the restart |
| About 180 local rehearsals on fleets of 1 to 57 hosts: every key, fault kind and selector, intervals of 10 s to 5 min, unusual names, faulty controller processes | No crash or hang; equal digests across engines, partition counts and controller codecs |
| The Debian package: install, `systemd-analyze verify`, demo, purge | No error. The units were not started under systemd. |
| The arm64 archive under QEMU | 50 verdicts equal to those of the amd64 package |
| A data directory and a backup of v0.1.0 | 100 verdicts unchanged; the token, policy and snapshot were kept, and the backup verifies |

## Findings

| Finding | Fix |
|---|---|
| On a fleet without spares, which most imports are, `autoscaler.target_cpu: 0.1` passed all 50 scenarios, because denied hosts cost nothing. With spares it failed 48. Generated fleets always have spares. | The cost check counts requested hosts; the change now fails 47. |
| `rehearse --speed 60` finished 11 of 50 scenarios at once on a quiet fleet, because a run ended at its last event. | A paced run waits for the end of its window. |
| Text reports printed a `rollout` violation as "finished (control not finished)". | The values were reversed. |
| `snapshot check` simulated a version 1 snapshot with model version 2, and `explain` and `replay` had no check either. | All three refuse. `twin version` shows the model version. |
| The README's commands started a rollout without agents, which waited indefinitely. | The README starts stand-ins, and `rollout start` warns. |
| The console listed 12 of an ID's 16 digits, which the CLI rejected. | It shows all 16. |

## Spares in an import

Monitoring does not list a cloud fleet's unused quota. Adding spares by default would model that fleet better, but would let a
fixed fleet pass a change that it has no hosts for. On 27 hosts, `cpu_cost: 1.8` failed 8 scenarios with errors without spares,
and none with errors with 30 spares. So `--spare-percent` defaults to 0, the import warns when it finds no spares or no calls, and
the README passes the flag.

## Left as it is

- `platform.provision_rate` and `platform.push_rate` are whole numbers; a fraction is invalid input.
- `twin --version` and help texts ignore `--json`.

## Second trial: from a pull request to a decision

A model imported 677 synthetic pods from a real Prometheus, reviewed edits of their manifests with the pipeline example, and pushed two through five
real agents and a controller hook. It used the console through HAProxy, by keyboard and at 390 px, and killed the leader as a scan started.

| Finding | Fix |
|---|---|
| The usual way to pass an image change is a narrower `envelope`, but a pipeline's change comes from a manifest, which has no such field. | The example appends `FILE.twin`. |
| Every change from a diff was listed by its digest. | It is named after its services and keys. |
| A suggested startup grace of 62.5 s does not fit a manifest. | Controller settings get whole seconds. |
| Overlapping faults were shaded on top of each other, until they hid the candidate's line. | One path is filled once. |
| The scan page lacked the scenario to add to a policy. | It shows it. |
| `kind: deployment`, or a misspelled `apiVersion`, made a diff scale the workload to 0. | Both are errors. |
| A spreadsheet with decimal commas writes 4,961 requests a second as `4.961`, which was read as about five. | It is refused as ambiguous. |
