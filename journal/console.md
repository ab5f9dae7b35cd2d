# The console's data

## Problem

The scenario page charts a control and a candidate run, and should load within 1 s on the reference fleet. The ledger
holds only digests, so the runs have to be executed again, and not on a server: servers hold the ledger and must not run
a snapshot's controller executables.

## Where to compute

| Option | Decision |
|---|---|
| Store series with each verdict | Not built. It charges every rehearsal for pages that are rarely opened, and has to choose the services in advance. |
| A scheduler task | Not built. It would wait in the queue during a burst, and needs neither adoption by a new leader nor a saved result. |
| A request over the worker's session | Chosen. It goes to the worker that reported the verdict, needs no new port, and ends with the HTTP request. The cost is that the scheduler does not count it, so it is bounded per worker and per leader. |

## How to compute

Utilization was recorded for all services or none, as a parameter of every LP, so a run with it could not start from a
stored control log. `RunSpec.MeasuredServices` makes it a parameter of one LP. A test checks that both ways give the
same document.

Time of `BuildPlayback` on the reference fleet in ms, as the range of three alternating runs, with `GOMAXPROCS=8` on a
shared 32-core machine at a load average of about 50:

| Change | Scenario | Two full runs, in parallel | From the control log | Also 4 partitions | Also 8 partitions |
|---|---|---|---|---|---|
| safe | zone-loss-1 | 879–890 | 15–25 | | |
| safe | surge-fleet | 969–1,020 | 223–317 | | |
| fleet-wide | zone-loss-1 | 799–897 | 708–906 | 674–732 | 741–797 |
| fleet-wide | surge-fleet | 947–1,121 | 848–1,106 | 928–956 | 941–1,128 |

The control log is the whole gain. It does nothing for the wait of a fleet-wide change, whose candidate is a full run.
I expected splitting that run over the worker's idle cores to help, but the ranges overlap. The machine had no idle
cores, so this does not settle it for an idle worker. Commit 0918ca6 has the split; it is reverted until a gain is measured.

In one pass of `BenchmarkPageLoad` on the same machine, 141 of 150 first views had their charts within 1 s, and the
slowest took 1.5 s. Seven of the nine misses were for the fleet-wide change. The verdict, its violations and the causal
graph do not wait for the runs.

A document holds one service (4 to 30 kB in the runs above), so any service can be shown, at the price of another
execution for each. The four ablations are separate requests, which spreads them over workers. They start after the
charts have arrived, so that they do not compete with them.

## The reporter no longer holds the log

Since runs are delegated, the worker that reports a harmful or fleet-wide verdict often has only its control's result. A playback there
recorded the control first. It now goes to a holder. The slowest of 50 first views in seconds, alternating on a quiet 32-core machine:

| Change | Reporter (9225b33) | Holder (67c4fc2) |
|---|---|---|
| Harmful | 0.79, 0.95, 0.52 | 0.47, 0.48, 0.48 |
| Fleet-wide | 0.64, 0.59, 0.64 | 0.58, 0.55, 0.48 |

Neither version misses 1 s there; the earlier misses were on a busy machine.

## Signing in

A token in the URL's fragment would stay out of server logs, but not out of the browser's history or a captured
terminal. So the link holds a single-use code, and `twin up` prints it only on a terminal. The browser keeps the token
in local storage, not in a cookie: cookies are shared by all ports of a host, and would need protection against
cross-site requests on every route. The price is that a script injection could read the token, which the
Content-Security-Policy is there to prevent.

Behind a load balancer the browser may reach any server, but only the issuer has the code.

| Option | Decision |
|---|---|
| Store codes in the ledger | Not built. A code stands for a token's secret, which the ledger never holds, and sign-in must work without a majority so that one can halt. |
| Encrypt the token into the code | Not built. Single use would again need shared state. |
| The code names its issuer, and other servers forward it | Chosen. The name is an index into the configured peers, so a code cannot make a server connect elsewhere. A link stops working if its issuer stops. |

## One summary

The console once derived its own wording from the verdicts, and showed 50 similar cards where the CLI showed edits, evidence and limits.
Now `report.SummarizeRehearsal` is the only source. The server calls it for `/summary`, and the CLI calls it on the result that it already
has. Putting the summary into every rehearsal document was the alternative. That would make the leader decode all verdicts on each poll, which it
otherwise copies unparsed, and `--local` would still need the function.

What a start needs is not derived in the browser either. The server runs the gate's own admission checks without starting anything. A dry run
was not used, because it may rehearse, and opening a page must not do that. For the same reason only a button starts a scan or a search for suggestions.

Those checks were first part of the summary. For a change to 3,000 services they resolve every edit twice, and the page took a median of 0.80 s and up to
1.38 s on a loaded machine. They are now a request of their own, repeated every 15 s, and the answer does not wait for it.

## A halt that gets no answer

The browser retried a halt without end, also after its page was left, so it could arrive after someone else had halted and resumed. Cancelling it on
navigation would silently drop an urgent request. It is now retried for 8 s, and its state is shown above every page.

## Search

The browser filtered the newest 1,024 rehearsals. A word index in the ledger would need a migration and a write for each submission. Instead a request
decodes at most 2,000 records and returns a cursor, and the page follows the cursor until it has a match. The cost of a search without a match grows with the ledger.

## Numbers in config values

`JSON.parse` turns the version `1.10` into `1.1` and rounds 64-bit IDs. That became a wrong change, not only a wrong label, once a button submitted
suggestions. Config values now keep their source text, with `JSON.rawJSON`. A browser without it gets no such button.

## Naming lost workers

Workers connect only to the leader, so at first only the leader recorded their disconnections. A browser test that kills a server and a worker
together failed when that server was the leader: its successor had never seen the worker. Followers now fetch the leader's worker addresses every 2 s.
The ledger was not used, because thousands of elastic workers would add writes for a mere warning.

## Slow first views on a busy fleet

The slowest of 50 first views of a harmful change took 1.7 to 2.3 s on a quiet machine. The earlier 13 s came from unrelated load.

| Attempt | Slowest view |
|---|---|
| Guess: a differential run spreads on one core. After 100 ms, also start a full run on the idle cores (commit c30696c). | 1.8, 1.9, 2.1 s. The first run had become a full one by itself, so the second only took its cores. Removed. |
| Abort requests on `pagehide` | 0.60, 0.54, 0.57 s. Together with removing the full run, on a loaded machine: from 2.7 to 0.8 s. |

Logging each run showed that no core was idle. The browser kept the previous page in its back-forward cache with its requests open, so that page's four ablations went on.

## twin explain

It downloaded the snapshot and executed every ablation itself. Once verdicts had replicates, that took 2.6 s on `calm` instead of 1.5 s. It now requests the
console's playback and ablations, and takes 0.6 to 1.0 s.

## Showing and doing only what is true

A browser review by models found twelve false displays or unseen actions. They had four causes.

| Cause | Options | Choice |
|---|---|---|
| The console derived statuses and warnings by its own rules, which lagged behind the CLI's | Add the missing cases in TypeScript; derive once in Go | Once in Go: `phase`, `next_step`, `warnings`, `outdated`. The first option had already failed once for catch-ups. |
| Reports cut lists, and a verdict stores 200 edits, or 4 in a scenario with faults | Store all edits in each verdict; resolve them on request | On request, only when the verdicts lack some. Larger verdicts would cost every rehearsal ledger space. |
| A confirmation named its subject, but not that subject's state | A field per case, like `drift_only`; the rollout's revision; a digest of the shown facts | A digest, `expected_state`. The revision rises with every stage and host report, so it would refuse most aborts of a running rollout. |
| The facts were not stored: the harm under an `accept`, and the cause of a halt for an invalid change | Execute the runs again for the dialog; store them | Stored, in model version 7 and ledger version 4. Earlier records say that they lack the harm, and keep an empty cause. |

The comparison of `expected_state` is a linearizable read before the command, not a part of it. A check inside the ledger would close the
remaining milliseconds, but changes the input of four commands.

A wrong guess: a host that is new to the fleet seemed enough to test a failed catch-up. It joins outside any stage. One reimaged host that
fails leaves the catch-up waiting for evidence, and one of two passes it. The test reimages seven, of which three fail.

A second tap on Halt is ignored for 10 s while the server lists the user's own halt. Ignoring it for as long as the halt is listed was
rejected: a server without a majority can list a halt that was resumed.

A failure: moving the warnings to one list first gave `twin status` the console's wording, which broke scripts that match its lines.
The list now has the released lines, and a test pins them.
