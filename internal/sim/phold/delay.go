package phold

import "math"

const (
	mantissaBits = 52
	exponentBias = 1023
	logTableBits = 8
)

// logTable holds the center of each interval of mantissas, with its inverse and its logarithm.
var logTable = func() (table [1 << logTableBits]struct{ center, inverse, log float64 }) {
	for index := range table {
		entry := &table[index]
		entry.center = 1 + (float64(index)+0.5)/float64(len(table))
		entry.inverse, entry.log = 1/entry.center, math.Log(entry.center)
	}
	return table
}()

// computeDelay defines the delay of an event, for a uniform draw in [0, 1).
func computeDelay(lookahead, draw float64) uint64 {
	return uint64(int64((lookahead - math.Log(1-draw)) * timeScale))
}

// addDelays adds computeDelay to the time of each successor. math.Log would take half of a run, so it uses a table and a
// Taylor series, except where their rounding error could change the integer result.
func addDelays(successors []successor, lookahead float64) {
	const maxAbsoluteError, maxRelativeError = 1e-15 * timeScale, 1e-15
	for index := range successors {
		next := &successors[index]
		bits := math.Float64bits(1 - next.delayDraw)
		entry := &logTable[bits>>(mantissaBits-logTableBits)%uint64(len(logTable))]
		mantissa := math.Float64frombits(bits&(1<<mantissaBits-1) | exponentBias<<mantissaBits)
		x := (mantissa - entry.center) * entry.inverse
		square := x * x
		series := x + square*(x*(1.0/3)-0.5+square*(x*0.2-0.25))
		log := float64(int64(bits>>mantissaBits)-exponentBias)*math.Ln2 + entry.log + series
		delay := (lookahead - log) * timeScale
		margin := maxAbsoluteError + maxRelativeError*delay
		rounded := int64(delay - margin)
		if rounded != int64(delay+margin) {
			rounded = int64(computeDelay(lookahead, next.delayDraw))
		}
		next.time += uint64(rounded)
	}
}
