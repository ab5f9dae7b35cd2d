// Package pushsim runs the live push in one seeded process: the ledger's apply code, the planner, the gate, the answers to agents,
// the agents' state machine and their config files. The tests supply the network, the workers, the health of hosts and the operators,
// and package checker judges the history. docs/internals/testing.md has the commands.
package pushsim
