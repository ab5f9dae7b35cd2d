package agent

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/kobaltline/twin/api"
)

// maxEventBytes exceeds the length of any line of the event log.
const maxEventBytes = 4096

// eventLog appends to api.AgentEventsFile. appendEvent never waits for the disk.
type eventLog struct {
	file *os.File
	// unwritten holds the lines, or their remainder, that a failed flush has left.
	unwritten bytes.Buffer

	mutex  sync.Mutex
	events []api.AgentEvent
}

func openEventLog(dataDirectory string) (*eventLog, error) {
	file, err := os.OpenFile(filepath.Join(dataDirectory, api.AgentEventsFile), os.O_CREATE|os.O_RDWR|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	if err := truncatePartialLine(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &eventLog{file: file}, nil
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
	if len(events)+l.unwritten.Len() == 0 {
		return nil
	}
	encoder := json.NewEncoder(&l.unwritten)
	for index := range events {
		if err := encoder.Encode(&events[index]); err != nil {
			return err
		}
	}
	if _, err := l.unwritten.WriteTo(l.file); err != nil {
		return err
	}
	return l.file.Sync()
}

func (l *eventLog) close() error { return errors.Join(l.flush(), l.file.Close()) }

// ReadEvents returns the complete lines of the event log in an agent's data directory. The
// agent may be running.
func ReadEvents(dataDirectory string) ([]api.AgentEvent, error) {
	path := filepath.Join(dataDirectory, api.AgentEventsFile)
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
