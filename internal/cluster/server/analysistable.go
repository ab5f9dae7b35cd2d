package server

import (
	"encoding/json"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
)

const (
	maxPendingAnalysisCount = 32
	// The cache holds at most 64 MiB.
	cachedAnalysisCount    = 256
	maxCachedAnalysisBytes = 256 << 10
)

// analysisTable holds the analyses that workers are executing, and recent results.
type analysisTable struct {
	results *lru.Cache[analysisKey, json.RawMessage]

	// mutex is taken before the coordinator's.
	mutex   sync.Mutex
	lastID  uint64
	pending map[uint64]pendingAnalysis
}

type pendingAnalysis struct {
	id       uint64
	session  scheduler.SessionID
	response chan *twinv1.AnalysisResponse
}

func newAnalysisTable() *analysisTable {
	results, _ := lru.New[analysisKey, json.RawMessage](cachedAnalysisCount) // The only error is a size below one.
	return &analysisTable{results: results, pending: map[uint64]pendingAnalysis{}}
}

// addPending registers an analysis on the session that selectSession returns, given each session's count of analyses.
func (t *analysisTable) addPending(selectSession func(map[scheduler.SessionID]int) scheduler.SessionID) (pendingAnalysis, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.pending) >= maxPendingAnalysisCount {
		refusal := api.Errorf(api.CodeOverloaded, "the limit of %d concurrent playbacks and ablations is reached", maxPendingAnalysisCount)
		refusal.RetryAfterSeconds = 2
		return pendingAnalysis{}, refusal
	}
	analysisCounts := map[scheduler.SessionID]int{}
	for _, pending := range t.pending {
		analysisCounts[pending.session]++
	}
	t.lastID++
	t.pending[t.lastID] = pendingAnalysis{t.lastID, selectSession(analysisCounts), make(chan *twinv1.AnalysisResponse, 1)}
	return t.pending[t.lastID], nil
}

func (t *analysisTable) removePending(id uint64) (pending pendingAnalysis, found bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	pending, found = t.pending[id]
	delete(t.pending, id)
	return pending, found
}

// deliverResponse ignores a response for which no request waits.
func (t *analysisTable) deliverResponse(response *twinv1.AnalysisResponse) {
	if pending, found := t.removePending(response.GetId()); found {
		pending.response <- response
	}
}
