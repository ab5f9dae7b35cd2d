package gate

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

// encodedRehearsal keeps the bytes of a rehearsal's verdicts.
type encodedRehearsal struct {
	Status   api.RehearsalStatus `json:"status"`
	Verdicts []json.RawMessage   `json:"verdicts"`
}

// The archive is from `testdata/record.py TWIN OUTPUT --verdicts`, with the last release of model version 6.
func TestVerdictsOfAnEarlierModelVersionKeepTheirBytes(t *testing.T) {
	for _, isBackup := range []bool{false, true} {
		t.Run(fmt.Sprint("backup=", isBackup), func(t *testing.T) {
			c := startCluster(t, localcluster.Options{})
			c.openStoredData("verdicts-5bbaea3b", isBackup)
			var bodies map[string]string
			testsupport.RequireNoError(t, json.Unmarshal(testsupport.RequireValue(os.ReadFile(c.Directory.Join("verdicts.json"))), &bodies))
			testsupport.AssertEqual(t, "stored rehearsals", len(bodies), 2)
			// The current model judges one of the stored changes again.
			testsupport.AssertEqual(t, "status of a new rehearsal", c.rehearseChange("services: all, multiply: {cpu_cost: 2.5}").Status, api.StatusFail)
			for id, body := range bodies {
				var expected encodedRehearsal
				testsupport.RequireNoError(t, json.Unmarshal([]byte(body), &expected))
				actual := testsupport.RequireValue(client.Call[encodedRehearsal](t.Context(), c.Client, http.MethodGet, "/v1/rehearsals/"+id, nil))
				testsupport.AssertEqual(t, "verdict count of "+id, len(actual.Verdicts), 50)
				testsupport.AssertEqual(t, "rehearsal "+id, actual, expected)
				output := clustertest.RunCommand(c, c.Cluster, "rehearsal", "show", id)
				isPassed := expected.Status == api.StatusPass
				if (output.ExitCode == 0) != isPassed || !isPassed && !strings.Contains(output.Stdout, "checkout: failed_requests") {
					t.Errorf("twin rehearsal show %s: %+v; expected the status %s with its violations", id, output, expected.Status)
				}
			}
		})
	}
}
