package snapshot

// ModelVersion is the version of the model, the stock controllers and the verdict rules that new
// snapshots pin. Any change to their behavior raises it.
const ModelVersion = 8
