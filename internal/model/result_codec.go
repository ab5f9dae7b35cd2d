package model

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/kobaltline/twin/internal/sim/wire"
)

// MarshalBinary encodes the result for another worker of the same model version. The error of a run that failed is
// its Failure.
func (r *Result) MarshalBinary() ([]byte, error) {
	if r.Failure != nil {
		return nil, r.Failure
	}
	rollout, err := json.Marshal(r.Rollout)
	if err != nil {
		return nil, err
	}
	encoded := wire.AppendBytes(make([]byte, 0, r.SizeBytes()), r.Digest[:])
	encoded = wire.AppendBytes(encoded, rollout)
	for service := range r.countServices() {
		encoded = wire.AppendBytes(encoded, r.GetRecords(service))
	}
	return encoded, nil
}

// DecodeResult decodes the output of Result.MarshalBinary for a run on this snapshot. The result aliases encoded.
func (p *Prepared) DecodeResult(encoded []byte) (*Result, error) {
	reader := wire.NewReader(encoded)
	result := NewResult(make([]ServiceRecords, len(p.Snapshot.Services)))
	if copy(result.Digest[:], reader.ReadBytes()) != len(result.Digest) {
		reader.Fail()
	}
	rolloutErr := json.Unmarshal(reader.ReadBytes(), &result.Rollout)
	for service := range result.records {
		records := reader.ReadBytes()
		result.records[service] = records[:len(records):len(records)]
	}
	if err := errors.Join(rolloutErr, reader.Finish()); err != nil {
		return nil, fmt.Errorf("decode a run's result: %w", err)
	}
	return result, nil
}
