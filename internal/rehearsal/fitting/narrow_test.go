package fitting

import (
	"fmt"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestNarrowLowersOnlyTheFittedFactorsThatFail(t *testing.T) {
	const version = "services: [s0, s1], set: {image: v2}"
	type limits = map[string]spec.Envelope
	fleet, policy := newFleet(t, 2), newEnvelope(1200, 1250)
	for name, test := range map[string]struct {
		fields      string
		stageLimits limits
		policy      spec.Envelope
		// expected is nil if no narrower change passes.
		expected []spec.Envelope
	}{
		"a narrowed service": {version, limits{"s0": newEnvelope(1080, 2000)}, policy, []spec.Envelope{newEnvelope(1070, 1250), policy}},
		"another service":    {version, limits{"s1": newEnvelope(1110, 2000)}, policy, []spec.Envelope{newEnvelope(1130, 1250), newEnvelope(1100, 1250)}},
		"startup time":       {version, limits{"s1": newEnvelope(2000, 1200)}, policy, []spec.Envelope{newEnvelope(1130, 1250), newEnvelope(1200, 1162)}},
		"a wider policy": {version, limits{"s0": newEnvelope(1080, 2000)}, newEnvelope(2000, 1250),
			[]spec.Envelope{newEnvelope(1050, 1250), policy}},
		"no failure":           {version, nil, policy, nil},
		"the change's own":     {version, limits{"s0": newEnvelope(900, 2000)}, policy, nil},
		"a stated factor":      {version + ", envelope: {cpu_cost: 1.13}", limits{"s1": newEnvelope(1100, 2000)}, policy, nil},
		"a stated envelope":    {version + ", envelope: {cpu_cost: 1.13, startup_time: 1.25}", limits{"s1": newEnvelope(1100, 2000)}, policy, nil},
		"only modelled values": {"services: [s0], set: {max_retries: 1}", limits{"s0": newEnvelope(-1, 0)}, policy, nil},
	} {
		fitted, _ := fitFields(t, fleet, test.fields, newLimits(limits{"s0": newEnvelope(1150, 2000)}, 7*percent).buildVerdict)
		narrower, err := Narrow(Input{Fleet: fleet, Change: fitted, Modes: modes, Evaluate: func(request Request) (verdicts []*verdict.Verdict, _ error) {
			for _, index := range request.ScenarioIndexes {
				verdicts = append(verdicts, newLimits(test.stageLimits, spec.One).buildVerdict(request.Change, index))
			}
			return verdicts, nil
		}}, test.policy)
		testsupport.RequireNoError(t, err)
		if testsupport.AssertEqual(t, name+": has a result", narrower != nil, test.expected != nil); narrower == nil {
			continue
		}
		for index, expected := range test.expected {
			testsupport.AssertEqual(t, fmt.Sprint(name, ": envelope of s", index), narrower.GetEnvelope(fmt.Sprint("s", index)), expected)
		}
		stored := fitted.WithEnvelopes(&spec.Envelopes{Envelope: narrower.Envelope, ServiceEnvelopes: narrower.ServiceEnvelopes})
		testsupport.AssertEqual(t, name+": digest of the fitted change with those envelopes", stored.Digest(), narrower.Digest())
	}
}
