package rehearsal

import (
	"context"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// maxSharedPairs bounds the encoded comparisons that a ControlCache keeps. A large one has about 100 KiB.
const maxSharedPairs = 128

// getSharedPair returns the comparison of a pair that other scenarios of the change may need too. The result does not
// retain the runs.
func (x *execution) getSharedPair(ctx context.Context, run model.RunSpec) (*verdict.PairResult, error) {
	id := x.fleet.ComputeRunID(run)
	key := x.fleet.Snapshot.ID + string(id[:])
	getEncoded := x.joinEncodedPair
	// A worker's pairs are short, and waiting for one of a less urgent task could take long.
	if x.RequestPairs != nil {
		getEncoded = x.getEncodedPair
	}
	encoded, err := getEncoded(ctx, key, run)
	if err != nil {
		return nil, err
	}
	result := &verdict.PairResult{}
	return result, result.UnmarshalBinary(encoded)
}

// joinEncodedPair is getEncodedPair that waits for a concurrent call with the same key.
func (x *execution) joinEncodedPair(ctx context.Context, key string, run model.RunSpec) ([]byte, error) {
	for {
		hasExecuted := false
		encoded, err, _ := x.Cache.runningPairs.Do(key, func() (any, error) {
			hasExecuted = true
			return x.getEncodedPair(ctx, key, run)
		})
		// Another caller's error may be its own cancellation.
		if err == nil || hasExecuted {
			return encoded.([]byte), err
		}
	}
}

func (x *execution) getEncodedPair(ctx context.Context, key string, run model.RunSpec) ([]byte, error) {
	if encoded, isCached := x.Cache.pairs.Get(key); isCached {
		return encoded, nil
	}
	result, _, err := x.executePair(ctx, run, false)
	if err != nil {
		return nil, err
	}
	encoded, err := result.MarshalBinary()
	if err == nil {
		x.Cache.pairs.Add(key, encoded)
	}
	return encoded, err
}
