# The fixes of 0.4.0, and their costs

This is the list that the changelog had at 5bbaea3b. Together they made a burst [four times as costly](earlier-figures.md). The [push core](push-core.md) and the [one-page rule](one-page-rule.md) have since replaced many of them.

| Fix | Cost |
|---|---|
| A host gets a key only in a stage of the rollout that set or withdrew it. Agents no longer undo edits by hand. | A host that is behind catches up one rollout at a time, or in one write with those that depend on each other. |
| A failed catch-up stays stopped when its hosts vanish, and keeps its limits after a prune. | If such a host never returns, the catch-up needs `twin rollout resume`. |
| A host gets no value before those with which it was rehearsed. | A rollout skips hosts that are behind, and they catch up in order. The halt of a completed rollout keeps later values from the hosts that lack it. A revert that would harm a host that is behind is refused. |
| Catch-ups and reverts follow the order in which configs were rehearsed. | A revert waits for hosts that lack a later one. Other rollouts skip a host while its fix of a missed rollout is unfinished. The revert of such a fix can need a worker, or wait under a halt. |
| A catch-up needs verdicts for the current policy, and a stage must also pass with the values of hosts that are behind. | After an upgrade or a policy changes the required scenarios, each rollout's next catch-up waits for a rehearsal. After any quarantine, so does that of a rollout whose snapshots were pruned. Each stage reads all hosts' records twice, and such hosts add a rehearsal to it. A host's change during a rehearsal repeats it, so a modelled key that keeps changing delays all stages. |
| No completion or rehearsed revert relies on an uncommitted rollout. | A rollout that overlaps the completion or revert of a modelled change, or an adoption, needs a worker and up to six more rehearsals to complete. A revert needs up to three more, and that of a modelled key is rehearsed after changes of callers or callees, and can then fail for the loss of its own improvement. |
| A superseded stage keeps its share of the limits. | Its successor may wait for `min_bake`, unless an operator aborts the rollout first. |
| A rollout does not complete past a failed or pending rehearsal, missing evidence or lost hosts. | Ending without some hosts needs one more rehearsal. Losing over half of a service in the last bake reverses. |
| Stages check the request errors of callers without agents. | An unrelated outage of such a caller now reverses a rollout too. |
| A revert restores nested, adopted, aborted and hosts' own values, with their YAML spelling, and counts only after the reload. | More reverts of completed rollouts need a rehearsal, and so a worker. |
| A write changes only the permitted keys, or leaves the file as it is. | An agent parses its output, and stores earlier spellings and health history. |
| A write loses no other program's edit, and leaves the host able to report and revert its values. | If a service keeps its config open for writing, a push waits for up to a minute after an edit. |
| A removed config file is not replaced by one with only the pushed keys. | A temporary file with the host's own keys must be provisioned after each boot, or the host gets no push. |
| Rehearsals use the hosts, sizes and config that a change meets, and count each earlier push once. Bundles and names no longer hide harm. | More pairs of runs, and new [reasons for `unverified`](../docs/reference/evidence.md). |
| A verdict looks for harm in four pairs of runs. Only an envelope has wider margins in an outage, and a push excuses less oscillation. | Two to five times as many pairs, and up to 32 for a scenario. Harm that those leave open needs an approval. A change of both opaque and modelled keys runs its scenarios twice. |
| Versions and flags add up, by the CPU that their stages measured. An outgrown baseline hides no small steps. | Until a recording begins after an opaque push that measured more CPU, changes of its service run their scenarios twice, and may need an approval. A rollout's ledger entries hold a factor for each service. |
| Faults on random hosts get twelve screening pairs, and a controller's upgrade at least four. | About 1.7 times as many pairs again, and more for an upgrade. |
| Startup times of versions add up, and so do a zone's steps and cuts that come with other edits. | While its measured startup time exceeds `startup_time`, a service's changes run their scenarios twice. The ledger stores that time, and more earlier values. |
| The revert of a version that saved CPU is rehearsed after changes of its callers. Their values in `fleet.yaml` count too. | Such a revert needs a worker, and can be refused. |
| A first `request_timeout` no longer passes as a raise of twin's default. | It needs an approval unless the fleet states the old value. So does a cut of it or of `concurrency`, until a recording begins after the first push, and a cut below a callee's latency in some recorded interval. A rollout of either key shows no old value if that was assumed. |
| Steps of several keys cannot use up a fix that came with one of them. | The ledger stores up to 16 earlier configs for each direction of such a key, and a step can be tested from each. Beyond 16 they merge, which can overcharge a series of trades. |
| A controller's upgrade and its own settings need the evidence of other changes. | More approvals. An upgrade beside host values runs its staged scenarios twice. |
| Small steps add up beside opaque keys, across overlapping rollouts, and after a raised limit. A stage or revert fails on harm that would need an approval. | More pairs of runs in those cases. By chance, about 1.5% of harmless changes show harm at the recorded load, and such a stage waits for two recordings. While a live controller lacks another rollout's keys, a stage is rehearsed twice. |
| Live controllers' late settings, replaced hosts' memory and unstated old values hide no harm. | More approvals. A change of both host and controller keys runs its staged scenarios twice. |
| Damage to the last synced writes is detected. | A second `fsync` per commit on agents and single servers, to the new file `COMMITS`. |
| A read error deletes no chunk, and a stalled disk fails over. | A restarted server is `recovering` until it has read its chunks. |
| Adopted values keep their baseline and history, and survive a deleted recording. Agents date the rollouts that a restore lost. | Three protocol fields, and a ledger record for each adoption and expiry. |
| Slow disks and links no longer prevent elections or catching up. | After two failed terms, a failover takes up to 2 s longer for a minute. |
| Every request acts once for its `Idempotency-Key`. Pruning keeps what reverts and stages need. | One more ledger command for a prune or a cancel of all rehearsals. |
| A reused idempotency key neither skips nor repeats a request. | An operator's request takes one more ledger command. |
| Only a host whose service is verified gets secrets, and none gets a config without them. | The flag `--services`, and a protocol field. An unverified host of a service with a secret gets no push or revert. |
| After a restore, a revert keeps the values of later rollouts, or gives back those that its rollout overwrote. | That revert can need a worker, or be refused. A host's record keeps each overwritten value. |
| A reverted value from a host's image is drift if no record shows the old one. | Starts on that service are refused until the file is corrected or adopted. |
| An adoption ends drift also on absent hosts. A rollout with `zones` does not wait for stages in other zones. A revert is rehearsed again after a change of the policy, and other pushes do not use up its repeats. | An adoption rewrites the records of its hosts. Stages and reverts each have one more field in the ledger. |
| A backup from before a token rotation locks no operator out. | The flag `--operator-token-file`. |
| Each restore has its own cluster ID. Secrets stay out of errors, other services' hosts and restored ledgers. | Two submitters' changes of one secret value have different digests. Only operators can download a snapshot with a value that is now secret. |
| `twin change diff` accounts for every field. `twin fleet import` identifies pods and hosts over time, and measures the container nearest to its limit. | More queries. Pods with busy sidecars read higher. The new keys `repair.startup_timeout` and `injected_cpu_request`. |
| A container's first CPU or memory limit is no plain pass. A pushed CPU target follows the capacity that later imports assume. | Such a limit needs an approval. A rollout pushes the new key `assumed_cpu_cores` with the target of pods without a limit. |
| The factors of a repeated diff are not applied again. | After a manifest was rolled back outside twin, its diff is refused until twin has reverted it too. |
| Calls that an import omits or understates hide no harm. | Four more queries, or 27 if traffic may have moved, the new key `missing_call_share`, and an approval for edits that depend on such calls. |
| A manifest's edit of capacity is translated or needs an approval. An import reads calls that only the caller reports. | More approvals, and queries over more of Istio's series. Every edit of a service whose autoscaler lacks a CPU request needs an approval. |
| An import separates liveness from readiness, and CPU from an autoscaler's other metrics. | The new key `live_before_ready`, and [more approvals](../docs/reference/evidence.md#unverified-keys). A pod without a limit is assumed to get 0.25 cores. |
| A push keeps commit IDs, and the order within a list's items. | A diff refuses an order of patterns that hosts would not get, and a YAML number such as `1e-5`. |
| A push moves no existing name. A change can hold an application's key that has a built-in name, as `.health_check`. | A diff refuses a moved name. Upgrade the agents before you declare such a key: older ones write the dot. |
| An import keeps a `--setting` across failed scrapes, and reads memory to the end. | A range query for each setting that some service lacks. A removed series keeps its setting for six hours. |
| A Kubernetes import survives a failed last scrape, and records busy sidecars in `sidecar_cpu_ratio`. | Six to nine more queries. A lost shard of kube-state-metrics is a partial result. A resize that relies on more than a sidecar allows needs an approval. |
| Uploads work on slow links, certificates on slow clocks, and invalid tokens share a rate limit. | HTTP/2 frames have 16 KiB. During a flood of invalid tokens, a server refuses a new token, except for halts, until its replica has it. |
| Live rollouts use the rehearsed pusher, and reverts the controller that they restore. | A pusher executable's first decision on a worker takes 1.1 s. |
| No task waits beside an idle worker, and no request harms another. | A run has at most 128 times the square root of its workers as shards. The last eighth of the queue admits only submitters without an unfinished rehearsal. |
| Controllers read the same host name and time zone on every machine, and their limits cover all their processes. | While a controller process exists, its worker lists `/proc` ten times a second. |
| Workers detect damage to their temporary files, and a task loses no attempt to the memory of other runs. | Narrow changes took 13% more CPU on a snapshot over 35% of a worker's memory. After an abort at the memory limit, runs use one core for 10 minutes, and the worker gets half as many verdicts until that rehearsal ends. |
| Hosts that vanish after their bake reverse a rollout, and errors count in full on ports that differ between hosts. | Two numbers per service in a checkpoint. Killing the agents of most updated hosts, at least three, and of no others reverses. |
| A scale-down reverses no last stage, and a stage is not charged with another rollout's CPU. | One protocol field. An older agent's host still counts as lost. |
| Quarantines cover upgraded controllers, and a faulty upgrade can be reverted. | That revert takes up to five rehearsals for one controller. |
| Templates, placeholders and symbols keep their quotes in hosts' files. | `twin change diff` refuses a new one without quotes, and an edit of its quotes. |
| A diff sees placement, sidecars' and controllers' annotations, and a removed readiness probe. An import counts no tainted nodes, and no start without a probe. | More approvals, fewer spares, one more query, and fewer suggestions for a manifest's edit. |
| Changes that hang a controller fail no other change. | If it hangs on a whole snapshot, each queued change takes about 4 s to fail. |
| Audits and `--no-reuse` ask controller executables again. | They are slower with such a controller, and each run has a table of up to 12 MiB for it. |
| No priority starves, and a raised one reaches the runs of a divided fleet. | Sustained urgent work shares its cores with one verdict a minute of each lower priority. |
| Suggestions pass the policy's scenarios. The console shows the stages that will run, and supersedes only the rollouts that it named. | A search from a partial rehearsal takes as long as one from a full one. |
