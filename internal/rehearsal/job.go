package rehearsal

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/wire"
)

const jobResultVersion = 1

// Job is one run that an evaluation delegates to another core. It is JSON-serializable.
type Job struct {
	Request RunRequest `json:"request"`
	Options Options    `json:"options"`
	// IsDifferential executes the run from its control's log, and returns the control's result too.
	IsDifferential bool `json:"differential,omitempty"`
	// IsShared reports that other changes need the job's full run too, so the executing worker stores it.
	IsShared bool `json:"shared,omitempty"`
}

// getFullRun returns the run that has most of the job's cost: its own, or a differential job's control.
func (j *Job) getFullRun() RunRequest {
	if j.IsDifferential {
		return j.Request.ToControl()
	}
	return j.Request
}

// ComputeKey returns a digest that is equal for jobs with the same full run.
func (j *Job) ComputeKey() []byte {
	key := computeRunKey(j.getFullRun(), storedResult)
	return key.request[:]
}

// IsFirstControl reports whether the job's full run is a control run of replicate 0.
func (j *Job) IsFirstControl() bool {
	run := j.getFullRun()
	return run.Change == nil && run.Replicate == 0 && !run.MeasureUtilization
}

// IsStored reports whether Options.Cache has, or is computing, the job's full run.
func (j *Job) IsStored() bool {
	if !j.IsShared || j.Options.Cache == nil {
		return false
	}
	key := computeRunKey(j.getFullRun(), storedLog)
	return j.Options.Cache.containsRun(key) || !j.IsDifferential && j.Options.Cache.containsRun(runKey{key.request, storedResult})
}

// ExecuteJob returns the encoded result of a job, for the Delegator of the evaluation that offered it.
func ExecuteJob(ctx context.Context, runner Runner, fleet *Fleet, job *Job) (_ []byte, err error) {
	e, run := &executor{runner: runner, fleet: fleet, options: job.Options}, job.Request.RunSpec
	var result jobResult
	var stored *storedRun
	switch {
	case job.IsDifferential && run.Change == nil:
		return nil, errors.New("differential job has no change")
	case job.IsDifferential:
		if stored, err = e.getControl(ctx, run); err == nil {
			result.control = stored.control.Result
			result.run, err = e.executeCandidate(ctx, run, stored, false)
		}
	// Later tasks need the log of a first control. Recording one costs a quarter more than the run alone.
	case job.IsFirstControl() || e.isStored(run, storedLog):
		stored, err = e.getControl(ctx, run)
	case job.IsShared:
		stored, err = e.getSharedRun(ctx, run)
	default:
		result.run, err = e.executeRun(ctx, run, false)
	}
	if err != nil {
		return nil, err
	}
	if result.stats = e.stats; result.run == nil {
		result.run = stored.control.Result
	}
	return result.encode()
}

// jobResult holds what judging needs of a job's runs: digests, records and failures.
type jobResult struct {
	// control is nil unless the job is differential.
	run, control *sim.Result
	stats        verdict.Stats
}

func (r *jobResult) encode() ([]byte, error) {
	stats, err := json.Marshal(r.stats)
	buffer := wire.AppendBytes(nil, stats)
	if r.control != nil {
		buffer = appendRun(buffer, r.control, nil)
	}
	return wire.Seal(appendRun(buffer, r.run, r.control), jobResultVersion), err
}

// appendRun appends the LPs of run that have a failure or other records than in base, which may be nil.
func appendRun(buffer []byte, run, base *sim.Result) []byte {
	buffer = wire.AppendBytes(buffer, run.Digest[:])
	for id := range run.LPs {
		lp, baseRecords := &run.LPs[id], sim.RecordLog(nil)
		if base != nil {
			baseRecords = base.LPs[id].Records
		}
		if lp.Failure != nil || !bytes.Equal(lp.Records, baseRecords) {
			buffer = sim.AppendFailure(wire.AppendBytes(wire.AppendUint(buffer, id+1), lp.Records), lp.Failure)
		}
	}
	return wire.AppendUint(buffer, 0)
}

// decodeJobResult decodes the result of a job on a model of lpCount LPs. The records alias encoded.
func decodeJobResult(encoded []byte, lpCount int, hasControl bool) (*jobResult, error) {
	reader, err := wire.Open(encoded, jobResultVersion)
	result := &jobResult{}
	if err == nil {
		err = json.Unmarshal(reader.ReadBytes(), &result.stats)
		if hasControl {
			result.control = readRun(&reader, lpCount, nil)
		}
		result.run = readRun(&reader, lpCount, result.control)
		err = errors.Join(err, reader.Finish())
	}
	if err != nil {
		return nil, fmt.Errorf("decode the result of a delegated run: %w", err)
	}
	return result, nil
}

func readRun(reader *wire.Reader, lpCount int, base *sim.Result) *sim.Result {
	digest, lps := reader.ReadBytes(), make([]sim.LPResult, lpCount)
	for id := range lps {
		if lps[id].ID = sim.LPID(id); base != nil {
			lps[id].Records = base.LPs[id].Records
		}
	}
	for number := reader.ReadBounded(int64(lpCount)); number > 0; number = reader.ReadBounded(int64(lpCount)) {
		lp := &lps[number-1]
		lp.Records = reader.ReadBytes()
		lp.Failure = sim.ReadFailure(reader, lp.ID)
	}
	run := sim.NewResult(lps, sim.Stats{})
	if copy(run.Digest[:], digest) != len(run.Digest) {
		reader.Fail()
	}
	return run
}
