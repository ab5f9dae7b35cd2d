package rollout

// maxHistoryReadCount is the number of history records after which a batch defers its remaining new agents.
const maxHistoryReadCount = 20_000

// cachedView keeps the history records that every joining or reimaged host of a batch reads. Without it, a batch of such
// hosts can outlast PermitLifetime, so that no host gets a permit. Callers must not modify the results.
type cachedView struct {
	View
	replacedSettings map[rolloutService][]Setting
	stageHosts       map[rolloutStage][]string
}

type rolloutService struct{ rolloutID, service string }

type rolloutStage struct {
	rolloutID string
	index     int
}

func newCachedView(view View) *cachedView {
	return &cachedView{View: view, replacedSettings: map[rolloutService][]Setting{}, stageHosts: map[rolloutStage][]string{}}
}

func (v *cachedView) isFull() bool {
	return len(v.replacedSettings)+len(v.stageHosts) >= maxHistoryReadCount
}

func (v *cachedView) ListReplacedSettings(rolloutID, service string) []Setting {
	return loadOnce(v.replacedSettings, rolloutService{rolloutID, service}, func() []Setting { return v.View.ListReplacedSettings(rolloutID, service) })
}

func (v *cachedView) ListStageHosts(rolloutID string, index int) []string {
	return loadOnce(v.stageHosts, rolloutStage{rolloutID, index}, func() []string { return v.View.ListStageHosts(rolloutID, index) })
}

func loadOnce[K comparable, V any](cache map[K]V, key K, load func() V) V {
	value, isCached := cache[key]
	if !isCached {
		value = load()
		cache[key] = value
	}
	return value
}
