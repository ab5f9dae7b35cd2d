package rollout

const ()

// WaitingForOperator precedes, in Rollout.WaitingFor, the cause of a halt by the gate.
const WaitingForOperator = "an operator: "
