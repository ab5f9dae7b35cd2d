package rehearsalrecord

import (
	"bytes"
	"encoding/json"

	fastjson "github.com/segmentio/encoding/json"

	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// DecodeStats ignores malformed statistics, which never affect a verdict.
func DecodeStats(encoded []byte) (stats verdict.Stats) {
	_ = DecodeWorkerJSON(encoded, &stats)
	return stats
}

// maxWorkerJSONDepth is the nesting limit of encoding/json.
const maxWorkerJSONDepth = 10_000

// DecodeWorkerJSON uses fastjson only if data cannot exceed maxWorkerJSONDepth. That decoder has no
// nesting limit, and a stack overflow terminates the process.
func DecodeWorkerJSON(data []byte, target any) error {
	if bytes.Count(data, []byte{'['})+bytes.Count(data, []byte{'{'}) > maxWorkerJSONDepth {
		return json.Unmarshal(data, target)
	}
	return fastjson.Unmarshal(data, target)
}
