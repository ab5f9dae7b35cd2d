//go:build race

package swarm

const hasRaceDetector = true
