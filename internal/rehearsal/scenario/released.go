package scenario

import (
	_ "embed"
	"encoding/json"
	"sync"
)

// releasedJSON maps the digest of each built-in scenario of an earlier release to its definition. A rehearsal
// stores only the digest of a built-in scenario, so a release that changes one must first add it here.
//
//go:embed released.json
var releasedJSON []byte

var parseReleased = sync.OnceValue(func() (definitions map[string]json.RawMessage) {
	if err := json.Unmarshal(releasedJSON, &definitions); err != nil {
		panic(err)
	}
	return definitions
})

// FindReleased returns the JSON encoding of a scenario that was built into an earlier release.
func FindReleased(digest string) (json.RawMessage, bool) {
	definition, found := parseReleased()[digest]
	return definition, found
}
