package injector

import (
	"bytes"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"time"

	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/faults/history"
)

var (
	resumedAttemptsPattern = regexp.MustCompile(`(?m)^twin_worker_resumed_attempts_total (\d+)$`)
	metricsClient          = http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
)

// recordMetrics records how often a worker resumed a run from a checkpoint. It is called just before
// the process ends. The total is a lower bound, because a worker that does not answer is skipped.
func (c *Cluster) recordMetrics(target *node) {
	if target.Role != pki.RoleWorker {
		return
	}
	response, err := metricsClient.Get("http://" + target.getAddressOn(metricsHost) + "/metrics")
	if err != nil {
		return
	}
	defer response.Body.Close()
	metrics, _ := io.ReadAll(response.Body)
	if match := resumedAttemptsPattern.FindSubmatch(metrics); match != nil {
		count, _ := strconv.Atoi(string(match[1]))
		c.recorder.Append(history.History{Counts: map[string]int{"runs resumed from a checkpoint": count}})
	}
}

// recordLogCounts records how often a process's log shows that a fault interrupted its work.
func (c *Cluster) recordLogCounts(log []byte) {
	c.recorder.Append(history.History{Counts: map[string]int{
		"partitioned runs interrupted": bytes.Count(log, []byte(`"msg":"attempt failed"`)),
		"tasks that failed":            bytes.Count(log, []byte(`"msg":"task failed"`)),
	}})
}
