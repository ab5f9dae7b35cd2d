package agent

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/base/durable"
)

// maxEventBytes exceeds the length of any line of the event log.
const maxEventBytes = 4096

// An event log is rotated at minRotationBytes, or at rotationBytesPerHost if that is more. rotatedEventsSuffix names the previous file.
const (
	minRotationBytes, rotationBytesPerHost = 16 << 20, 16 << 10
	rotatedEventsSuffix                    = ".1"
)

// eventLog appends to api.AgentEventsFile. appendEvent never waits for the disk.
type eventLog struct {
	path          string
	file          *os.File
	rotationBytes int64
	// unwritten holds the lines, or their remainder, that a failed flush has left.
	unwritten bytes.Buffer
	// rotationError is that of the last flush, which has then appended beyond rotationBytes.
	rotationError error

	mutex  sync.Mutex
	events []api.AgentEvent
}

func openEventFile(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_CREATE|os.O_RDWR|os.O_APPEND, 0o600)
}

func openEventLog(dataDirectory string, hostCount int) (*eventLog, error) {
	path := filepath.Join(dataDirectory, api.AgentEventsFile)
	file, err := openEventFile(path)
	if err != nil {
		return nil, err
	}
	if err := truncatePartialLine(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &eventLog{path: path, file: file, rotationBytes: max(minRotationBytes, rotationBytesPerHost*int64(hostCount))}, nil
}

// truncatePartialLine removes the end of a write that a crash interrupted.
func truncatePartialLine(file *os.File) error {
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	offset := max(0, size-maxEventBytes)
	tail := make([]byte, size-offset)
	if _, err := file.ReadAt(tail, offset); err != nil {
		return err
	}
	return file.Truncate(offset + int64(bytes.LastIndexByte(tail, '\n')+1))
}

func (l *eventLog) appendEvent(event api.AgentEvent) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.events = append(l.events, event)
}

// flush durably writes the appended events. After an error the next call continues. Only one goroutine may call it.
func (l *eventLog) flush() error {
	l.mutex.Lock()
	events := l.events
	l.events = nil
	l.mutex.Unlock()
	l.rotationError = nil
	if len(events)+l.unwritten.Len() == 0 {
		return nil
	}
	// A line that a failed flush has begun ends in its file.
	mayRotate := l.unwritten.Len() == 0
	encoder := json.NewEncoder(&l.unwritten)
	for index := range events {
		if err := encoder.Encode(&events[index]); err != nil {
			return err
		}
	}
	if info, err := l.file.Stat(); mayRotate && err == nil && info.Size() >= l.rotationBytes {
		l.rotationError = l.rotateFile()
	}
	if _, err := l.unwritten.WriteTo(l.file); err != nil {
		return err
	}
	return l.file.Sync()
}

// rotateFile replaces the previous file with the current one. After an error, events go to l.file under either name.
func (l *eventLog) rotateFile() error {
	if err := os.Rename(l.path, l.path+rotatedEventsSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := openEventFile(l.path)
	if err != nil {
		return err
	}
	previous := l.file
	l.file = file
	return errors.Join(previous.Close(), durable.SyncDirectory(vfs.Default, filepath.Dir(l.path)))
}

func (l *eventLog) close() error { return errors.Join(l.flush(), l.file.Close()) }

// ReadEvents returns the complete lines of the event log in an agent's data directory, after those of its previous file. The
// agent may be running, but a rotation during the call can hide events.
func ReadEvents(dataDirectory string) ([]api.AgentEvent, error) {
	path := filepath.Join(dataDirectory, api.AgentEventsFile)
	previous, err := readEventFile(path + rotatedEventsSuffix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	current, err := readEventFile(path)
	return append(previous, current...), err
}

func readEventFile(path string) ([]api.AgentEvent, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var events []api.AgentEvent
	for line := range bytes.Lines(content[:bytes.LastIndexByte(content, '\n')+1]) {
		var event api.AgentEvent
		if err := json.Unmarshal(line, &event); err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, len(events)+1, err)
		}
		events = append(events, event)
	}
	return events, nil
}
