package ledger

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

func TestHostThatIsBehindFollowsAnAdoptedValue(t *testing.T) {
	for _, test := range []struct {
		behindCount int
		adopted     string
	}{{1, `{"mode":0}`}, {1, `{"mode":2}`}, {3, `{"mode":0}`}} {
		f := newFileFleet(t, spec.Settings{"mode": "0"}, slices.Repeat([]string{`{"mode":0}`}, 5)...)
		for _, h := range f.hosts[:test.behindCount] {
			h.isOffline = true
		}
		f.pushValue("mode", "1")
		for _, h := range f.hosts[test.behindCount:] {
			f.writeFile(h, test.adopted)
		}
		f.adoptDrift()
		for _, h := range f.hosts {
			h.isOffline = false
		}
		for _, h := range f.hosts {
			f.assertState(h, test.adopted, "")
		}
	}
}
