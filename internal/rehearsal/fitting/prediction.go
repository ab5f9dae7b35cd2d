package fitting

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// journal/parallel-fitting.md has the measurements behind these constants. No result of Fit depends on them.
const (
	// minBranchProbability bounds the branches that ListProbableRequests explores.
	minBranchProbability = 0.05
	// minFullRoundProbability is the probability below which no candidate is listed for all scenarios.
	minFullRoundProbability = 0.3
	// ProbableRequest.Probability is one of these powers of the estimate.
	probePower, fullPower = 0.5, 1.5
	// unchangedProbesProbability is the probability that the missing verdicts of a full round alter no probe.
	unchangedProbesProbability = 0.9
	// minObjectionProbability bounds the probability of either result of a probe.
	minObjectionProbability = 0.06
	// The odds of an objection are a power of the mean of a first look, or of one that is predicted from another candidate.
	interimMeanExponent, predictedMeanExponent = 4, 2
	// widestObjectionProbability is the probability that the result of listProbableProbes has an objection.
	widestObjectionProbability = 0.8
)

// ProbableRequest holds missing verdicts that Fit may request.
type ProbableRequest struct {
	Request
	// Probability is lower than the estimate for a full round, and higher for a probe, which costs a tenth and saves as much time.
	Probability float64
}

var errBranch = errors.New("the request has neither verdicts nor an assumed result")

// verdictKey identifies a verdict of one fit.
type verdictKey struct {
	digest        string
	isDeployed    bool
	scenarioIndex int
}

// predictor repeats Fit with assumed results for the verdicts that are missing.
type predictor struct {
	Input
	space            *space
	readInterimMeans func(Request) []spec.Ratio
	// requests has one scenario in each element, in the order in which the branches have reached them.
	requests []*probableVerdict
	byKey    map[verdictKey]*probableVerdict
	// stagelessKeys holds the keys of the listed deployed verdicts, with the digest of the candidate without its stages.
	stagelessKeys map[verdictKey]bool
}

type probableVerdict struct {
	ProbableRequest
	isProbe bool
}

// branch is one sequence of assumed results.
type branch struct {
	assumed     map[verdictKey]*verdict.Verdict
	probability float64
}

// ListProbableRequests returns the verdicts that input.ReadVerdicts lacks and that Fit may request, now or later, the most probable first.
// It does not call input.Evaluate. readInterimMeans returns the verdict.Evaluation.GetInterimMean of each scenario.
func ListProbableRequests(input Input, readInterimMeans func(Request) []spec.Ratio) (requests []ProbableRequest) {
	p := &predictor{
		Input: input, space: newSpace(input.Fleet, input.Change), readInterimMeans: readInterimMeans,
		byKey: map[verdictKey]*probableVerdict{}, stagelessKeys: map[verdictKey]bool{},
	}
	p.exploreBranch(branch{map[verdictKey]*verdict.Verdict{}, 1})
	p.requests = slices.DeleteFunc(p.requests, func(request *probableVerdict) bool {
		return !request.isProbe && request.Probability < minFullRoundProbability
	})
	for _, request := range p.requests {
		if request.isProbe {
			request.Probability = math.Pow(request.Probability, probePower)
		} else {
			request.Probability = math.Pow(request.Probability, fullPower)
		}
	}
	slices.SortStableFunc(p.requests, func(a, b *probableVerdict) int { return cmp.Compare(b.Probability, a.Probability) })
	for _, request := range p.requests {
		if last := len(requests) - 1; last >= 0 && requests[last].Change == request.Change && requests[last].IsDeployed == request.IsDeployed &&
			requests[last].Probability == request.Probability {
			requests[last].ScenarioIndexes = append(requests[last].ScenarioIndexes, request.ScenarioIndexes...)
		} else {
			requests = append(requests, request.ProbableRequest)
		}
	}
	return requests
}

// exploreBranch executes Fit up to the first request whose result b leaves open, and continues with both of its results.
func (p *predictor) exploreBranch(b branch) {
	if b.probability < minBranchProbability {
		return
	}
	var last witness
	f := &fitter{Input: p.Input, space: p.space}
	f.ReadVerdicts = func(request Request) []*verdict.Verdict {
		verdicts := p.readVerdicts(b, request)
		if objections := f.selectObjections(request.ScenarioIndexes, verdicts); len(objections) > 0 && !request.IsDeployed {
			last = witness{request.Change, objections[0].Verdict}
		}
		return verdicts
	}
	f.Evaluate = func(request Request) ([]*verdict.Verdict, error) {
		verdicts := f.ReadVerdicts(request)
		if !slices.Contains(verdicts, nil) {
			return verdicts, nil
		}
		isProbe := len(verdicts) <= maxProbeCount && len(verdicts) < len(p.Modes)
		guesses := p.guessVerdicts(request, verdicts, last, isProbe)
		for _, current := range guesses {
			p.addProbability(current.key, request.Change, b.probability, isProbe)
		}
		// The scenarios of one candidate tend to agree.
		probability := slices.MaxFunc(guesses, func(a, b guess) int { return cmp.Compare(a.probability, b.probability) }).probability
		if len(f.selectObjections(request.ScenarioIndexes, verdicts)) > 0 {
			p.exploreBranch(p.assumeVerdicts(b, guesses, 0.5, unchangedProbesProbability))
		} else {
			p.exploreBranch(p.assumeVerdicts(b, guesses, 1, 1-probability))
			p.exploreBranch(p.assumeVerdicts(b, guesses, min(probability, 0.5), probability))
		}
		return nil, errBranch
	}
	f.fit()
}

// guess describes a missing verdict. It has an objection with the given probability, and then the given mean.
type guess struct {
	key         verdictKey
	probability float64
	mean        spec.Ratio
	service     string
}

// guessVerdicts returns a guess for each nil in verdicts. Few scenarios of a full round have an objection, and none is expected before its first look.
func (p *predictor) guessVerdicts(request Request, verdicts []*verdict.Verdict, last witness, isProbe bool) (guesses []guess) {
	digest, interimMeans := request.Change.Digest(), p.readInterimMeans(request)
	for index, scenarioIndex := range request.ScenarioIndexes {
		if verdicts[index] != nil {
			continue
		}
		current := guess{key: verdictKey{digest, request.IsDeployed, scenarioIndex}}
		if mean := interimMeans[index]; mean != 0 {
			current.probability, current.mean = computeObjectionProbability(mean, interimMeanExponent), mean
		} else if isProbe {
			current.probability, current.mean = last.predictObjection(request)
		}
		if last.Verdict != nil {
			current.service = listHarmedServices(last.Verdict)[0]
		}
		guesses = append(guesses, current)
	}
	return guesses
}

// assumeVerdicts returns a branch of b with the given probability, in which the guesses from minProbability on have an objection.
func (p *predictor) assumeVerdicts(b branch, guesses []guess, minProbability, probability float64) branch {
	const minMean, failingMean = spec.One + spec.One/10, 2 * spec.One
	assumed := maps.Clone(b.assumed)
	for _, current := range guesses {
		result := &verdict.Verdict{Result: verdict.Pass}
		if current.probability >= minProbability {
			if result.Estimate = (&verdict.Estimate{Service: current.service, Mean: max(current.mean, minMean)}); current.mean >= failingMean {
				result.Result = verdict.Fail
			}
		}
		if p.ScenarioDigests != nil {
			result.ScenarioDigest = p.ScenarioDigests[current.key.scenarioIndex]
		}
		assumed[current.key] = result
	}
	return branch{assumed, b.probability * probability}
}

func (p *predictor) readVerdicts(b branch, request Request) []*verdict.Verdict {
	verdicts, digest := p.ReadVerdicts(request), request.Change.Digest()
	for index, scenarioIndex := range request.ScenarioIndexes {
		verdicts[index] = cmp.Or(verdicts[index], b.assumed[verdictKey{digest, request.IsDeployed, scenarioIndex}])
	}
	return verdicts
}

// addProbability omits a deployed verdict while one with other stages is missing. That has the same runs, which a worker then stores.
func (p *predictor) addProbability(key verdictKey, change *spec.Change, probability float64, isProbe bool) {
	if listed := p.byKey[key]; listed != nil {
		listed.Probability, listed.isProbe = listed.Probability+probability, listed.isProbe || isProbe
		return
	}
	if key.isDeployed || !isStaged(p.Modes[key.scenarioIndex]) {
		stageless := *change
		stageless.Rollout, stageless.Fitted = nil, p.Change.Fitted
		stagelessKey := verdictKey{stageless.Digest(), key.isDeployed, key.scenarioIndex}
		if p.stagelessKeys[stagelessKey] {
			return
		}
		p.stagelessKeys[stagelessKey] = true
	}
	p.byKey[key] = &probableVerdict{ProbableRequest{Request{change, []int{key.scenarioIndex}, key.isDeployed}, probability}, isProbe}
	p.requests = append(p.requests, p.byKey[key])
}

// witness is the most severe objection to a candidate, or zero.
type witness struct {
	change *spec.Change
	*verdict.Verdict
}

// predictObjection returns the probability that request has an objection, and its mean. As predictLevel does, it assumes that harm
// is proportional to the CPU allowance.
func (w witness) predictObjection(request Request) (probability float64, mean spec.Ratio) {
	if w.Verdict == nil {
		return widestObjectionProbability, verdict.MaxMeanScore
	}
	mean = max(getMeanScore(w.Verdict), spec.One)
	allowance, objectedAllowance := request.Change.Envelope.CPUCost-spec.One, w.change.Envelope.CPUCost-spec.One
	if allowance >= objectedAllowance || objectedAllowance <= 0 {
		return 0.5, mean
	}
	mean = mean * allowance / objectedAllowance
	return max(computeObjectionProbability(mean, predictedMeanExponent), minObjectionProbability), mean
}

// computeObjectionProbability is one half for a mean at the margin. A higher exponent trusts mean more.
func computeObjectionProbability(mean spec.Ratio, exponent float64) float64 {
	odds := math.Pow(float64(mean)/float64(spec.One), exponent)
	return min(odds/(1+odds), 1-minObjectionProbability)
}
