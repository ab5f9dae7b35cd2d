package snapshot

import (
	"context"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestAPushWithTheExtremesOfModelVersion6IsReadable(t *testing.T) {
	chunks := &chunkSet{chunks: map[string][]byte{}}
	digest := testsupport.RequireValue(chunks.addContent([]byte(`{"service":"db","set":{"cpu_cost":0.9},"baseline":{"set":{"cpu_cost":1}},` +
		`"extremes":[{"key":"cpu_cost","zone":"a","rank":1,"set":{"cpu_cost":0.5}}]}` + "\n")))
	fetch := func(_ context.Context, digest string) ([]byte, error) { return chunks.chunks[digest], nil }
	pushes := testsupport.RequireValue(fetchPushes(t.Context(), []string{digest}, fetch))
	testsupport.AssertEqual(t, "value", pushes[0].Set["cpu_cost"], "0.9")
	testsupport.AssertEqual(t, "baseline", pushes[0].Baseline.Set["cpu_cost"], "1")
}
