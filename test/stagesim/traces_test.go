package stagesim

import (
	"archive/tar"
	"compress/gzip"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/testsupport"
)

const (
	sampleInterval = 5 * spec.Minute
	sampleCount    = 288
)

// trace is one day of CPU samples, read forwards and then backwards from an offset.
type trace struct {
	samples *[sampleCount]float64
	offset  int
}

func (t trace) getSample(index int) float64 {
	position := (t.offset + index + 2*sampleCount) % (2 * sampleCount)
	return t.samples[min(position, 2*sampleCount-1-position)]
}

// loadTraces reads a .tar.gz with a file per series, whose rows start with the CPU. Without a
// path it returns autoregressive series with similar median steps.
func loadTraces(path string) (traces [][sampleCount]float64) {
	if path == "" {
		return generateTraces()
	}
	file := testsupport.RequireValue(os.Open(path))
	defer file.Close()
	archive := tar.NewReader(testsupport.RequireValue(gzip.NewReader(file)))
	for _, err := archive.Next(); !errors.Is(err, io.EOF); _, err = archive.Next() {
		rows := strings.Split(strings.TrimSpace(string(testsupport.RequireValue(io.ReadAll(archive)))), "\n")
		if len(rows) < sampleCount {
			continue
		}
		var samples [sampleCount]float64
		for index := range samples {
			samples[index] = testsupport.RequireValue(strconv.ParseFloat(strings.Fields(rows[index])[0], 64))
		}
		traces = append(traces, samples)
	}
	return traces
}

func generateTraces() [][sampleCount]float64 {
	random, traces := rand.New(rand.NewPCG(0, 0)), make([][sampleCount]float64, 100)
	for series := range traces {
		deviation := 0.0
		for index := range sampleCount {
			deviation = 0.8*deviation + 0.06*random.NormFloat64()
			traces[series][index] = 20 * math.Exp(deviation)
		}
	}
	return traces
}
