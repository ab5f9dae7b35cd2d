# Time Warp for a narrow candidate that spreads

## Question

At the large size, a narrow candidate that spreads takes 10 to 15 s on one core, and sets the wait of its change. Does it end sooner on eight one-core
machines that each hold its control's log, than on one core or in lockstep? Which limit on speculation is best there, and what does a lost member cost?
Only separate machines can show that: on one machine a round is ten times cheaper, and the shards share caches.
