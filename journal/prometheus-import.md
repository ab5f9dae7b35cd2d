# Importing from Prometheus

## Problem

Six hours of 40,000 hosts do not fit one query. Measured against Debian's Prometheus 2.42 with default
limits, backfilled with 40,000 hosts of two CPUs each, scraped every 60 s and read every 30 s. Client and
server had `GOMAXPROCS=4` each on a shared, heavily loaded machine; one run each.

| Splitting | Result |
|---|---|
| None | Refused after 6.7 s: "query processing would load too many samples into memory" |
| By time, 60 steps a query | 70.2 s, client peak 2,242 MiB |
| By host, 500 a query (chosen) | 38.2 s, client peak 475 MiB |

Both splits recorded 28,661,344 samples. Splitting by host needs a matcher inside the query, hence
the `$selector` placeholder; a query without it falls back to splitting by time. A batch size cannot be
right for every server, since the cost grows with CPUs per host, so a refused query is halved until it
fits. The test starts Prometheus with a limit of 5,000 samples to exercise that. Hosts with more CPUs cost
the server more than these did; I did not measure that.

## rate or irate

The usual dashboard query uses `rate(...[5m])`. One minute after a host's first scrape it gave 85% for a
host at 50%, because the idle time is divided by the whole range. Every scale-up would replay as a demand
spike. `irate` gave 49%. Its cost is that it samples instead of averaging when scrapes are more frequent
than the interval. Both keep returning values after a target fails or is removed, so `up`
decides which values count.

## Warnings

A warning can mean that part of a federated store did not answer. Missing hosts understate demand and make a harmful
change look safer, so warnings fail the import. `--allow-partial` is for warnings known to be harmless.

## iowait and steal time

Neither is use by a process, and the agent's meter omits both. Stolen time is not free either: a host at 50% user and 50% steal time is saturated.
Dividing by the unstolen time would make the hypervisor's noise look like demand, so the import reports `unmodelled.cpu` instead.

## Other stores

MetricsQL's parser reads selectors and finds a query's metric names. It accepts PromQL, and adds four modules. Google's document on PromQL compatibility requires exact metric names; a proxy in the tests enforces that.

39 reproductions of import faults ran against Debian's VictoriaMetrics in place of Prometheus, and 38 passed. It repeats the query before an error's cause, so a metric called `..._limits`
looked like a limit, and a long query would have hidden a real one. The query is now removed from the message first.

## What is not tested against a real server

Warnings, replicas, redirects and HTTP 429 and 503 are tested against a stub. No Thanos, Mimir or Google's service was run.
Staleness, NaN and counter resets were tested on the real server later; see [library-assumptions.md](library-assumptions.md).

`--every` queries all six hours in each cycle. Querying only the new part would be cheaper, but would
miss samples that arrive late.
