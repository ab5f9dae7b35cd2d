package agent

import (
	"fmt"
	"os"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestEventLogKeepsItsLatestEventsInTwoFiles(t *testing.T) {
	const eventCount = 100
	dataDirectory := t.TempDir()
	log := testsupport.RequireValue(openEventLog(dataDirectory, 1))
	log.rotationBytes = 1000
	for index := range eventCount {
		log.appendEvent(api.AgentEvent{Halt: fmt.Sprint(index)})
		testsupport.RequireNoError(t, log.flush())
	}
	testsupport.RequireNoError(t, log.close())
	events := testsupport.RequireValue(ReadEvents(dataDirectory))
	if len(events) < 8 || len(events) > eventCount/2 {
		t.Errorf("the files have %d events, expected those of 1,000 to 2,000 bytes", len(events))
	}
	for index, event := range events {
		testsupport.AssertEqual(t, "halt", event.Halt, fmt.Sprint(eventCount-len(events)+index))
	}
}

func TestEventLogKeepsItsEventsIfItCannotBeRotated(t *testing.T) {
	log := testsupport.RequireValue(openEventLog(t.TempDir(), 1))
	defer log.close()
	log.rotationBytes = 1
	testsupport.RequireNoError(t, os.Mkdir(log.path+rotatedEventsSuffix, 0o700))
	assertEventCountAfterFlush := func(expected int) {
		log.appendEvent(api.AgentEvent{Halt: "halt"})
		testsupport.RequireNoError(t, log.flush())
		testsupport.AssertEqual(t, "events in the current file", len(testsupport.RequireValue(readEventFile(log.path))), expected)
	}
	assertEventCountAfterFlush(1)
	assertEventCountAfterFlush(2)
	testsupport.RequireNoError(t, os.Remove(log.path+rotatedEventsSuffix))
	assertEventCountAfterFlush(1)
}
