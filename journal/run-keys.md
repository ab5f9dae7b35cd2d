# Keys of runs

## Problem

A second image for a service cost 0.8 of the first, although the model reads only the envelope of an opaque key. Pairs were keyed by the snapshot's ID and the change's JSON.
A wrong key is a wrong verdict, so the key had to be complete without anybody keeping a list.

## Options

| Key | Why not |
|---|---|
| The change with its opaque keys erased | Erasing is not neutral. Setting or unsetting a mapping removes members that have effects, and `multiply` can fail. It also misses equal runs on other snapshots. |
| Whole verdicts | A verdict has the change's edits, unverified keys and accepted harm. |
| A digest of the whole compiled plan | Complete, but compiling a fault of all services takes milliseconds, and a verdict looks up five or more pairs. |
| **Chosen:** a reflective digest of the compiled parameters, in cached parts | |

The parts are the base parameters of each service, which derived snapshots share; the plan of the change without faults; the plan under faults that push values; and the
JSON of the rest of the run. Four kinds of field are omitted by a tag: edits, the recording, a cache of `fleet.yaml`, and faults. A new parameter is covered without an edit.

Equal configs are not enough under a `bad_value`: `threads: 2` with an effect on `cpu_cost`, and `cpu_cost: 2`, resolve alike until a fault sets `threads: 1`.
So the key also covers the pushed values of the services that such a fault selects.

The comparison of a pair reads more than the model: whether there is an envelope, whether the mix has pushes, and which services get an opaque key. Those are one struct, which is
the comparison's only access to the change and part of the pair's ID.

A first pair keeps both results, because the verdict reads them. Later pairs keep only their scores. Controls stay keyed by snapshot, because their fidelity report names it;
on an equal config they are a differential run without a pass.

## Across workers

The leader cannot compute keys, because it prepares no snapshot. Sending first pairs to it would move megabytes, and asking it before each first pair would add a round trip to every verdict.
It remembers which worker had the last verdict with a similar change instead. A wrong guess costs one round trip.

## Measurements

`busy` at the reference size, seed 31, on four one-core workers of a loaded machine, before cone pairs. One service got three images.

| Version | Core-seconds | Seconds | Runs |
|---|---|---|---|
| First | 33.2 | 6.9 | 361 |
| Second, third | 0.087, 0.078 | 0.058, 0.027 | 0 |

The first keys compiled every target of a fleet-wide change for each replicate of each bad value, which took 12 of a burst's 820 core-seconds. Above 128 targets, the key now covers
the change itself in such a scenario. A further fleet-wide flag therefore repeats one of the 50 built-in scenarios.

I removed four parts of the key in turn. The property test found three. It missed the pushes below a bad value, which now have a test of their own.

## Alarms

Nothing shows which stored run made a verdict differ, so an alarm evicts all of them.
The verdicts that other changes derived from those runs at first kept opening the gate, which was [a wrong answer](bugs/verdict-outlives-alarm.md).

| Option | Why not |
|---|---|
| List each verdict's runs, and distrust those that share one with the alarm's | A control may start from another's log, and a faulty machine spoils any run. |
| Distrust verdicts by the time of their saving | A task that started before the alarm saves after it, and the commands' times are not ordered. |
| Close the gate for the whole recording | Every rollout would stop until the next recording. |
| **Chosen:** a result names the latest alarm that preceded its task, and an equal result after a later alarm raises that mark | |
