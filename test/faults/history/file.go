package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
)

// Recorder writes a history file: Zstandard-compressed JSON Lines, in which each line is a partial
// History. It is safe for concurrent use.
type Recorder struct {
	startTime  time.Time
	mutex      sync.Mutex
	file       *os.File
	compressor *zstd.Encoder
	writeError error
}

// NewRecorder creates the file at path, whose name must end in ".zst".
func NewRecorder(path string) (*Recorder, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Recorder{startTime: time.Now(), file: file, compressor: compressor}, nil
}

// ReadClock returns the time for a record. It follows the monotonic clock, so a step of the wall
// clock cannot reorder records.
func (r *Recorder) ReadClock() time.Time { return r.startTime.Add(time.Since(r.startTime)) }

// Append adds records. Close reports a failed write.
func (r *Recorder) Append(records History) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.writeError == nil {
		r.writeError = json.NewEncoder(r.compressor).Encode(records)
	}
}

// AppendViolation records a check that failed during the run.
func (r *Recorder) AppendViolation(check Check, format string, arguments ...any) {
	r.Append(History{Violations: []Violation{{check, FormatTime(r.ReadClock()) + ": " + fmt.Sprintf(format, arguments...)}}})
}

// Close completes the file.
func (r *Recorder) Close() error {
	return errors.Join(r.writeError, r.compressor.Close(), r.file.Close())
}

// Load merges history files. A file whose name does not end in ".zst" is read as plain JSON Lines.
func Load(paths ...string) (*History, error) {
	merged := &History{Counts: map[string]int{}}
	for _, path := range paths {
		if err := merged.mergeFile(path); err != nil {
			return nil, fmt.Errorf("read history %s: %w", path, err)
		}
	}
	return merged, nil
}

func (h *History) mergeFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if !strings.HasSuffix(path, ".zst") {
		return h.mergeLines(file)
	}
	decompressor, err := zstd.NewReader(file)
	if err != nil {
		return err
	}
	defer decompressor.Close()
	return h.mergeLines(decompressor)
}

func (h *History) mergeLines(input io.Reader) error {
	decoder := json.NewDecoder(input)
	decoder.DisallowUnknownFields()
	for {
		var records History
		if err := decoder.Decode(&records); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		h.Exchanges = append(h.Exchanges, records.Exchanges...)
		h.Faults = append(h.Faults, records.Faults...)
		h.Snapshots = append(h.Snapshots, records.Snapshots...)
		h.Processes = append(h.Processes, records.Processes...)
		h.ConfigFiles = append(h.ConfigFiles, records.ConfigFiles...)
		h.Violations = append(h.Violations, records.Violations...)
		for name, count := range records.Counts {
			h.Counts[name] += count
		}
	}
}
