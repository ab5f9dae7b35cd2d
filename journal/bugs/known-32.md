# known-32

Found by a developer (a model), in the documents.

- **A server with an empty disk cannot authenticate a halt. Open.** It has no hash of any token, so without its peers it cannot tell an operator from
  anyone else. Promise 4 excludes this case. An attempt that broadcast before authenticating fixed it, and also broadcast the halt of an unknown token
  (`TestRecoveringServerBroadcastsAuthorizedHalt` failed). Agents store a halt and pass it upstream, so anyone on the network could halt the fleet.
  Tokens that the authority signs would need every token issued again, and that server would accept all revoked ones.
  `twin halt` exits 3, and agents that reach only that server get no permit, so they stop within 3 s.
  Expected failure: `TestServerWithAnEmptyDiskBroadcastsHalt`.
- **A paused virtual machine can apply on an old permit. No fix is possible.** If a pause freezes every clock of the guest, the agent's state is the
  same with and without it. A pause can begin after the agent's last check, be it of a clock or of a server, and before its write; a file system takes no
  fencing token. A suspend, which `CLOCK_BOOTTIME` counts, is covered. docs/reference/promises.md states the assumption.
  Expected failure: `TestHostAppliesNoPermitAfterAPauseOfItsClock`, on the agent's state machine with a stopped clock.
- **Expired certificates block `twin halt`. It breaks no promise.** The client has no certificate, so only the server's or the authority's can expire.
  Relays refuse that server too, and close their connections to it (`TestConnectionClosesWhenACertificateExpires`), so no agent is reachable through it
  and none gets a permit from it. The command sends to all servers, and any with a valid certificate delivers the halt.
- **The console sends a halt to one server. It breaks no promise.** The promise covers agents with a path from the client through a server. A browser
  is signed in only to its own server, and a halt through that one reaches them. Otherwise the page says that the halt is not confirmed, and names
  `twin halt` (`TestUnconfirmedHaltStaysVisibleAndIsNotSentLater`).
