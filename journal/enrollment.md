# Enrollment and revocation

## The problem

Each agent needed a certificate from the offline authority, which an autoscaler cannot get. Users would put a wildcard certificate, or the authority's key, into their images. A leaked certificate was valid for a year.

## The issuer

My first plan was an intermediate certificate. Every released authority has a path length of zero, so it cannot sign one, and a new authority would mean new certificates everywhere.

| Option | Result |
|---|---|
| A second root that operators add to each `ca.pem` | A released process would accept its certificates for any role. |
| A second root that the servers generate, and that processes learn over their links (chosen) | No set-up. Only code that limits it to one host of one service ever trusts it. Its key is in the ledger, beside the secrets that it could get. |

A host may reach only the relays, so it enrolls through one, on the agents' port with a further ALPN name. A renewal is the same request without a token: the signed request proves the key, so the relay attests nothing.
Certificates last 48 hours, because cloud hosts reuse names. Renewing after a quarter of that leaves 36 hours for an outage.

## Revocation

A certificate's `NotBefore` is 1970, for slow clocks, so new certificates carry their time of issue in a URI. That lets an operator revoke by host or name without a list of serial numbers, and issue again at once.
A released certificate has no such time, and counts as the earliest.

Relays and workers hold one more link to one server. Polling by agents would cost the relays 667 handshakes a second for a delay of a minute, so agents get the list on their links.
It is signed by a server, because a relay could otherwise cut its agents off from the other relays, and so from halts. Lists only grow in a process, so an old replica takes nothing back.

Not built: a list on the disk of relays, workers and agents. A restarted relay accepts a revoked agent until it reaches a server, without which it grants no permit either.
