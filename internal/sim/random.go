package sim

import "math/bits"

const goldenGamma = 0x9e3779b97f4a7c15

// Mix64 is the splitmix64 finalizer: a bijection in which every input bit affects every output bit.
func Mix64(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// Seed is a stateless source of random numbers. A draw is a hash of its arguments, so it does not
// depend on earlier draws, and two runs differ only where a difference was caused.
type Seed uint64

// NewSeed returns the seed of one replicate of a recording.
func NewSeed(recording, replicate uint64) Seed { return Seed(0).Derive(recording).Derive(replicate) }

// Derive returns an independent seed for key.
func (s Seed) Derive(key uint64) Seed { return Seed(Mix64(uint64(s) + (key+1)*goldenGamma)) }

// Draw returns 64 uniformly distributed bits for (entity, purpose, now).
func (s Seed) Draw(entity, purpose uint64, now Time) uint64 {
	return uint64(s.Derive(entity).Derive(purpose).Derive(uint64(now)))
}

// DrawBelow returns a uniformly distributed integer in [0, limit), or 0 if limit is not positive.
func (s Seed) DrawBelow(entity, purpose uint64, now Time, limit int64) int64 {
	high, _ := bits.Mul64(s.Draw(entity, purpose, now), uint64(max(limit, 0)))
	return int64(high)
}
