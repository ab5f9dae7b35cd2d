package gate

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
)

// reload is what a host's reload command saw.
type reload struct {
	UnixNano int64                      `json:"time"`
	Config   map[string]json.RawMessage `json:"config"`
}

func (c *testCluster) readReloads(host string) (reloads []reload) {
	content, _ := os.ReadFile(filepath.Join(filepath.Dir(c.getConfigPath(host)), "reloads")) // A host may never reload.
	for decoder := json.NewDecoder(bytes.NewReader(content)); ; {
		var next reload
		if decoder.Decode(&next) != nil {
			return reloads
		}
		reloads = append(reloads, next)
	}
}
