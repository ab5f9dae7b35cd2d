# One framed transport

## Problem

Nodes spoke four wire styles: three hand-written framings, each with its own liveness check (worker sessions, agent links and
the workers' mesh), and Connect for three calls. A fix such as keeping name resolution out of the dial timeout had to be made four times.

## What each user needs

| User | Need | In package `link` |
|---|---|---|
| Shards | Low latency; no pings on an idle mesh of 200 nodes | `FlushInline` writes on the caller's goroutine; `AllowsSilence` and `ExpectFrame` |
| 40,000 agents | Few packets and little memory; released agents keep working | An idle link has no writer goroutine or write buffer. The frame is the agents' own: a varint length, with an empty frame as the heartbeat. |
| Worker sessions | One write per scheduler step, without blocking the step | `Queue`, then `Flush` |
| Chunks, permits, control results | Concurrent calls that can be canceled | `Caller` and `ServeCalls` |

The liveness check counts its own timer's ticks instead of reading a clock or setting socket deadlines. A process that was paused
therefore does not fail all of its links when it continues. It counts received bytes, not frames, so a large frame on a slow path does not time out.

## Options not taken

- HTTP/2 streams for everything. [Throughput](throughput.md) measured their cost for sessions, and their flow control can block a sender.
- A non-blocking write below TLS, which would make every write inline. A connection that net/http hands over already has its socket inside TLS.
- One pooled connection per concurrent call. It is simpler, but 1,000 workers would each make several handshakes for every snapshot.

None of these was built. The merge was made for simplicity, and has no measured gain in speed.
