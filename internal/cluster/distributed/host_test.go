package distributed

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestOnlyWideRunsShortenTheCheckpointInterval(t *testing.T) {
	settings := EngineSettings{CheckpointInterval: 2 * time.Second}
	for partitionCount, expected := range map[int]time.Duration{1: 2 * time.Second, 16: 2 * time.Second, 64: time.Second} {
		testsupport.AssertEqual(t, "interval", settings.computeCheckpointInterval(partitionCount), expected)
	}
}
