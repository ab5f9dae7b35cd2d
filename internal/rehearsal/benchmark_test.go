package rehearsal

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/test/testsupport"
)

// BenchmarkReuse rehearses sample changes on the reference fleet, with each level of reuse.
func BenchmarkReuse(b *testing.B) {
	fleet, files := prepareFleet(b, generator.Options{HostCount: 40_000, ServiceCount: 3000, CallCount: 60_000, Seed: 1})
	for _, level := range []struct {
		name    string
		options Executor
	}{{"none", Executor{NoReuse: true}}, {"controls", Executor{Options: withPartitions(1)}}, {"differential", Executor{}}} {
		b.Run(level.name, func(b *testing.B) {
			options := level.options
			options.Cache = NewControlCache(8 << 30)
			rehearseChange := func(b *testing.B, name string) time.Duration {
				change, err := spec.ParseChange(name, []byte(files["changes/"+name+".yaml"]))
				testsupport.RequireNoError(b, err)
				start := cpumeter.ReadProcessTime()
				_, err = options.Rehearse(b.Context(), fleet, &change, scenario.ListBuiltIn(), nil)
				testsupport.RequireNoError(b, err)
				return cpumeter.ReadProcessTime() - start
			}
			for _, name := range []string{"safe", "hub-cheaper", "slow-start", "fleet-wide"} {
				b.Run(name, func(b *testing.B) {
					var first, total time.Duration
					if !options.NoReuse {
						first = rehearseChange(b, name)
					}
					for b.Loop() {
						total += rehearseChange(b, name)
					}
					b.ReportMetric(total.Seconds()/float64(b.N), "core-s/op")
					b.ReportMetric(first.Seconds(), "first-core-s")
					b.ReportMetric(float64(options.Cache.sizeBytes)/(1<<20), "cache-MiB")
				})
			}
		})
	}
}
