package sim

import (
	"errors"
	"fmt"
)

// MaxShardCount limits Simulation.ShardCount.
const MaxShardCount = 1024

// Batch is what one shard sends to one shard in one step. Only the model interprets its words.
//
// The kernel predicts that a batch equals the one of a control run, or else that it is empty. So a
// model should send a value only when it changes, and equal behavior should give equal words.
type Batch = []uint32

// Output receives what a step produces. The kernel owns its memory, and discards it in a rollback.
type Output struct {
	// Batches has one empty batch per shard, the sender included, to which the step appends. The
	// receiver reads it in the next step. The batches of the last step are dropped.
	Batches []Batch
	// Records holds everything that the shard's steps have reported so far. A step only appends to
	// it. It is the shard's whole result, so the last step appends digests and totals. Data that no
	// later step reads belongs here and not in the state, where every Save would copy it.
	Records []byte
	// EventCount is the count of events that the shard's steps have processed. A step adds to it.
	EventCount int64
}

// Shard is a deterministic state machine that the kernel may execute, roll back, execute again and
// move to another machine. Shards run concurrently, so they must share no mutable data.
type Shard interface {
	// Step executes one step. inputs has the batch that each shard sent in the previous step, and is
	// read-only and valid until Step returns.
	//
	// Speculative inputs can be inconsistent: any batch may be empty, or come from a control run or
	// from a step that is later undone. Step must still terminate. If it returns an error or panics,
	// the kernel calls only Restore next. The run fails, without a result, if the inputs prove final.
	// A failure that belongs in a result is a record.
	Step(step int, inputs []Batch, output *Output) error
	// Save appends all mutable state to buffer, between two steps. It must hold no address.
	Save(buffer []byte) []byte
	// Restore replaces all mutable state of a new or a used shard by the result of Save on a shard
	// with the same index in an equal Simulation. It must not retain state.
	Restore(state []byte) error
}

// Prediction supplies the batches that one shard is expected to exchange with the others. A wrong prediction costs only
// time, but the sender and the receiver of a batch must get the same one.
type Prediction interface {
	// Predict appends the batches that are read in step to empty ones, which are indexed by the other shard. It leaves the
	// shard's batch to itself empty. Its calls have ascending steps.
	Predict(step int, received, sent []Batch)
}

// Simulation describes one run, divided into shards. Its functions must be safe for concurrent use.
type Simulation struct {
	ShardCount int
	// StepCount is the count of steps that each shard executes, from step 0.
	StepCount int
	// FreeWindow is the count of steps that a shard executes in each round between processes, however many of them are
	// undone. A model sets it if that many steps, and saving its state, cost no more than such a round.
	FreeWindow int
	// NewShard returns a shard in its initial state. A process calls it only for the shards that it hosts.
	NewShard func(index int) (Shard, error)
	// NewPrediction, unless it is nil, returns the Prediction of a shard. It applies only if every process of the run has one.
	NewPrediction func(index int) Prediction
	// Verify, unless it is nil, returns an error unless the replies to all external calls that this
	// process's shards made so far are verified. The kernel calls it before a result or a checkpoint
	// leaves the process.
	Verify func() error
}

// Validate returns an error if the simulation cannot be executed.
func (s *Simulation) Validate() error {
	if s.NewShard == nil {
		return errors.New("simulation has no NewShard function")
	}
	if s.ShardCount < 1 || s.ShardCount > MaxShardCount || s.StepCount < 1 {
		return fmt.Errorf("simulation has ShardCount %d and StepCount %d: expected 1 to %d shards and at least 1 step",
			s.ShardCount, s.StepCount, MaxShardCount)
	}
	return nil
}

// VerifyCalls calls Verify unless it is nil.
func (s *Simulation) VerifyCalls() error {
	if s.Verify == nil {
		return nil
	}
	return s.Verify()
}

// ConvertPanic returns a result of recover as an error. It keeps an error as it is, so that errors.Is finds its cause.
func ConvertPanic(value any) error {
	if err, isError := value.(error); isError {
		return err
	}
	return fmt.Errorf("%v", value)
}

// ExecuteStep empties output.Batches and calls shard.Step. It returns a panic as an error.
func ExecuteStep(shard Shard, step int, inputs []Batch, output *Output) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("panic in step %d: %w", step, ConvertPanic(value))
		}
	}()
	for receiver, batch := range output.Batches {
		output.Batches[receiver] = batch[:0]
	}
	return shard.Step(step, inputs, output)
}

// Outcome is the committed output of a run. It is a pure function of the Simulation.
type Outcome struct {
	// Records holds Output.Records of each shard.
	Records [][]byte
	// EventCount is the sum of the shards' Output.EventCount.
	EventCount int64
}
