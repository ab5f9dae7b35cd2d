package experiment

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"

	"go.yaml.in/yaml/v3"

	"github.com/kobaltline/twin/test/testbed"
)

// The files of a set.
const (
	SweepsFileName      = "sweeps.yaml"
	ExperimentsFileName = "experiments.jsonl"
	RunsFileName        = "runs.jsonl.gz"
	PredictionsFileName = "predictions.jsonl"
)

type runKey struct {
	setupDigest string
	repeat      int
}

// Set is a list of experiments with the real runs that they have so far.
type Set struct {
	Experiments                 []Experiment
	outcomes, distortedOutcomes map[runKey]testbed.Outcome
}

// LoadSet reads the set in directory.
func LoadSet(directory string) (*Set, error) {
	experiments, err := ReadLines[Experiment](filepath.Join(directory, ExperimentsFileName))
	if err != nil {
		return nil, err
	}
	runs, err := ReadLines[Run](filepath.Join(directory, RunsFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	set := &Set{Experiments: experiments, outcomes: map[runKey]testbed.Outcome{}, distortedOutcomes: map[runKey]testbed.Outcome{}}
	for _, run := range runs {
		if run.IsDistorted() {
			set.distortedOutcomes[runKey{run.SetupDigest, run.Repeat}] = run.Outcome
		} else {
			set.outcomes[runKey{run.SetupDigest, run.Repeat}] = run.Outcome
		}
	}
	return set, nil
}

// includeDistortedRuns returns the set with distorted runs in place of the missing ones.
func (s *Set) includeDistortedRuns() *Set {
	outcomes := map[runKey]testbed.Outcome{}
	maps.Copy(outcomes, s.distortedOutcomes)
	maps.Copy(outcomes, s.outcomes)
	return &Set{Experiments: s.Experiments, outcomes: outcomes}
}

func (s *Set) listPairs(experiment *Experiment) []pair {
	var pairs []pair
	for repeat := 0; ; repeat++ {
		control, hasControl := s.outcomes[runKey{experiment.getControl().computeDigest(), repeat}]
		candidate, hasCandidate := s.outcomes[runKey{experiment.computeDigest(), repeat}]
		if !hasControl || !hasCandidate {
			return pairs
		}
		pairs = append(pairs, pair{control, candidate})
	}
}

// ReadYAML decodes a file, and refuses unknown fields.
func ReadYAML[Value any](path string) (Value, error) {
	var value Value
	content, err := os.ReadFile(path)
	if err != nil {
		return value, err
	}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err := decoder.Decode(&value); err != nil {
		return value, fmt.Errorf("parse %s: %w", path, err)
	}
	return value, nil
}

// ReadLines decodes a JSON Lines file, which is compressed if its name ends with .gz.
func ReadLines[Value any](path string) ([]Value, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var reader io.Reader = bytes.NewReader(content)
	if filepath.Ext(path) == ".gz" {
		reader, err = gzip.NewReader(reader)
		if err != nil {
			return nil, fmt.Errorf("decompress %s: %w", path, err)
		}
	}
	var values []Value
	for decoder := json.NewDecoder(reader); ; {
		var value Value
		switch err := decoder.Decode(&value); {
		case errors.Is(err, io.EOF):
			return values, nil
		case err != nil:
			return nil, fmt.Errorf("parse line %d of %s: %w", len(values)+1, path, err)
		}
		values = append(values, value)
	}
}

// WriteLines replaces an uncompressed JSON Lines file.
func WriteLines[Value any](path string, values []Value) error {
	var content bytes.Buffer
	for _, value := range values {
		if err := json.NewEncoder(&content).Encode(value); err != nil {
			return err
		}
	}
	return errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, content.Bytes(), 0o644))
}

// appendRun adds a gzip member to the file, so the files of several machines can be concatenated.
func appendRun(path string, run Run) error {
	var member bytes.Buffer
	compressor := gzip.NewWriter(&member)
	if err := errors.Join(json.NewEncoder(compressor).Encode(run), compressor.Close()); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(member.Bytes())
	return errors.Join(err, file.Close())
}
