package manifest

import (
	"strings"
	"testing"
)

func TestConcatenatedFilesAreRead(t *testing.T) {
	const (
		first      = `{"apiVersion": "v1", "kind": "Secret", "metadata": {"name": "a"}}`
		secondJSON = `{"apiVersion": "v1", "kind": "ConfigMap", "metadata": {"name": "b"}, "data": {"mode": "slow"}}`
		secondYAML = "apiVersion: v1\nkind: ConfigMap\nmetadata: {name: b}\ndata: {mode: slow}\n"
	)
	var tests []diffCase
	for _, text := range []string{first + secondJSON, first + "\r\n\ufeff" + secondJSON + "\n", first + "\n---\n\ufeff" + secondYAML, first + "\n\ufeff---\n" + secondYAML} {
		tests = append(tests, diffCase{text, strings.Replace(text, "slow", "fast", 1), `"set":{"configmap.b.mode":"fast"}`})
	}
	assertDiffsContain(t, append(tests, diffCase{`{"a": 1}`, `{"a": 1}{"a": 2}`, "one YAML or JSON document"}, diffCase{first, first + `{"kind": `, "invalid YAML"}))
}
