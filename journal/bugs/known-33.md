# known-33

Found by a developer (a model), in the journal. **No promise is broken by these measurements.** They were not repeated, because they need 24 machines.

- With 12,000 restarting agents, 75 ms and 5% loss, halts took 4.4 to 4.5 s. That is within the 5 s, though the margin is thin.
- The halts of over 12 s came from the stand-ins: 4,000 agents shared one machine's 16,384 ports, and had 31,000 sockets in `TIME_WAIT`
  ([the record](../halt-packets.md)). A real agent has its own machine and two connections. An agent that cannot connect is not reachable, and gets no permit.
- The 3.5 s with 220 hosts were at a load average of up to 120, and are within the 5 s too.
