package snapshot_test

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

func TestCommentedHostRowIsRefused(t *testing.T) {
	_, _, err := snapshot.Build(t.Context(), writeFleetDirectory(t, map[string]string{"hosts.csv": validHosts + "#spare-2,,b\n"}))
	if err == nil || !strings.Contains(err.Error(), `hosts.csv:7: host "#spare-2" begins with #`) {
		t.Errorf("got error %v; expected one that names the row", err)
	}
}
