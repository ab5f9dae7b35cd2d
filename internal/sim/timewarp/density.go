package timewarp

import "github.com/kobaltline/twin/internal/sim"

const (
	// densitySmoothing is the count of lookahead windows over which their cost is averaged.
	densitySmoothing = 4
	// slowSmoothing is the corresponding count of frames or rounds.
	slowSmoothing = 32
	// A window is dense if it takes over minDenseNanoseconds and over the shortest round trip
	// divided by denseRoundTripDivisor, and if so many messages are urgent that running ahead would fail.
	minUrgentPermille     = 300
	minDenseNanoseconds   = 15_000
	denseRoundTripDivisor = 4
	// A run is dense if one partition in denseRunDivisor is. The others then stop speculating too:
	// they would only delay the GVT rounds for which the dense ones wait. That holds only if a round
	// can take under fastRoundNanoseconds; otherwise the rounds that they save are worth more.
	denseRunDivisor      = 4
	fastRoundNanoseconds = 50_000
)

// densityEstimator decides whether speculation can pay. Speculation hides at most one round trip
// per lookahead window, but state saving and rollbacks cost in proportion to the work. A partition
// whose windows are dense therefore executes only safe steps.
type densityEstimator struct {
	// windowEnd is the end of the lookahead window that starts at windowStart and is being executed.
	windowStart, windowEnd sim.Time
	windowCount            int64
	// windowNanoseconds is the moving average of the execution time per lookahead window.
	windowNanoseconds int64
	// urgentPermille is the moving average of the share of urgent messages.
	urgentPermille int64
	// roundTripNanoseconds is the shortest recent wait for the next step of the GVT protocol, or 0.
	roundTripNanoseconds, waitStartNanoseconds int64
	// isRunDense is the outcome of the latest GVT round; see denseRunDivisor.
	isRunDense bool
	// hasFastRounds is true once a round trip has taken under fastRoundNanoseconds.
	hasFastRounds bool
}

func (d *densityEstimator) countTime(now sim.Time, model *sim.Model) {
	if now >= d.windowEnd || now < d.windowStart {
		d.windowStart, d.windowEnd = now, model.EarliestReceiveTime(now)
		d.windowCount++
	}
}

// addExecutionTime attributes elapsed nanoseconds to the windows counted since the last call.
func (d *densityEstimator) addExecutionTime(elapsed int64) {
	d.windowNanoseconds += (elapsed - d.windowCount*d.windowNanoseconds) / max(d.windowCount, densitySmoothing)
	d.windowCount = 0
}

// endWait records a round trip that began at waitStartNanoseconds.
func (d *densityEstimator) endWait(now int64) {
	d.roundTripNanoseconds += d.roundTripNanoseconds / slowSmoothing
	if elapsed := now - d.waitStartNanoseconds; d.roundTripNanoseconds == 0 || elapsed < d.roundTripNanoseconds {
		d.roundTripNanoseconds = elapsed
		d.hasFastRounds = d.hasFastRounds || elapsed < fastRoundNanoseconds
	}
}

// sampleMessage notes whether a received message is urgent: due within two lookahead windows.
func (d *densityEstimator) sampleMessage(event *sim.Event, model *sim.Model) {
	d.urgentPermille -= d.urgentPermille / slowSmoothing
	if event.ReceiveTime <= model.EarliestReceiveTime(model.EarliestReceiveTime(event.SendTime)) {
		d.urgentPermille += 1000 / slowSmoothing
	}
}

func (d *densityEstimator) isDense() bool {
	return d.urgentPermille > minUrgentPermille &&
		d.windowNanoseconds > max(d.roundTripNanoseconds/denseRoundTripDivisor, minDenseNanoseconds)
}
