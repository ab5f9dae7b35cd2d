package manifest

import (
	"testing"

	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestConcatenatedFilesAreRead(t *testing.T) {
	const first, second = `{"apiVersion": "v1", "kind": "Secret", "metadata": {"name": "a"}}`, "apiVersion: v1\nkind: Secret\nmetadata: {name: b}\n"
	for name, text := range map[string]string{"json-stream": first + "\n" + first, "inner-byte-order-mark": first + "\n---\n\ufeff" + second} {
		t.Run(name, func(t *testing.T) {
			_, err := computeDiff(t, text, text, "cart")
			knownbug.Expect(t, "concatenated-manifests-refused", err != nil, "the file is refused")
		})
	}
}
