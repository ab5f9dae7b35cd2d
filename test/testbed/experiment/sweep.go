package experiment

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

const dosesPerSweep = 4

// Sweep is a family of experiments that differ in one number, the dose, which replaces the word DOSE.
type Sweep struct {
	Name string `yaml:"name"` // FLEET/NAME
	Dose struct {
		From      float64 `yaml:"from"`
		To        float64 `yaml:"to"`
		IsInteger bool    `yaml:"integer"`
	} `yaml:"dose"`
	Change any `yaml:"change"`
	Faults any `yaml:"faults"`
}

// appendExperiment adds the experiment at a step of the sweep's geometric scale, unless rounding makes it
// equal to an earlier one. Step 0 is Dose.From, and step dosesPerSweep-1 is Dose.To.
func (s *Sweep) appendExperiment(experiments []Experiment, step float64) ([]Experiment, error) {
	dose := s.Dose.From * math.Pow(s.Dose.To/s.Dose.From, step/(dosesPerSweep-1))
	if s.Dose.IsInteger || dose >= 10 {
		dose = math.Round(dose)
	}
	dose = math.Round(dose*1000) / 1000
	if slices.ContainsFunc(experiments, func(e Experiment) bool { return e.Sweep == s.Name && e.Dose == dose }) {
		return experiments, nil
	}
	fleetName, _, _ := strings.Cut(s.Name, "/")
	template, err := json.Marshal(map[string]any{"fleet": fleetName, "change": s.Change, "faults": s.Faults})
	if err != nil {
		return nil, err
	}
	doseText := strconv.FormatFloat(dose, 'f', -1, 64)
	setupText := strings.NewReplacer(`"DOSE"`, doseText, "DOSE", doseText).Replace(string(template))
	experiment := Experiment{Sweep: s.Name, Dose: dose}
	if err := json.Unmarshal([]byte(setupText), &experiment.Setup); err != nil {
		return nil, fmt.Errorf("sweep %s: %w", s.Name, err)
	}
	return append(experiments, experiment), nil
}

func planSteps(sweeps []Sweep, listSteps func(*Sweep) []float64) (experiments []Experiment, err error) {
	for _, sweep := range sweeps {
		for _, step := range listSteps(&sweep) {
			experiments, err = sweep.appendExperiment(experiments, step)
			if err != nil {
				return nil, err
			}
		}
	}
	return experiments, nil
}

// PlanGrid spreads each sweep's experiments over its whole range.
func PlanGrid(sweeps []Sweep) ([]Experiment, error) {
	var steps []float64
	for step := range dosesPerSweep {
		steps = append(steps, float64(step))
	}
	return planSteps(sweeps, func(*Sweep) []float64 { return steps })
}

// PlanNearTippingPoints draws new doses within one step of where a sweep's real verdict first changes in
// pilot, which is the grid of the same sweeps. No prediction takes part. A sweep with only one verdict is left out.
func PlanNearTippingPoints(sweeps []Sweep, pilot *Set, seed uint64) ([]Experiment, error) {
	pilot = pilot.includeDistortedRuns() // they suffice to choose doses, and are never scored
	failures := map[string][]bool{}
	for _, experiment := range pilot.Experiments {
		pairs := pilot.listPairs(&experiment)
		if len(pairs) == 0 {
			return nil, fmt.Errorf("the pilot experiment %s has no real run", experiment.GetName())
		}
		failures[experiment.Sweep] = append(failures[experiment.Sweep], pairs[0].isFailure())
	}
	random := rand.New(rand.NewPCG(seed, 0))
	return planSteps(sweeps, func(sweep *Sweep) (steps []float64) {
		firstChanged := slices.Index(failures[sweep.Name], !failures[sweep.Name][0])
		if firstChanged < 0 {
			return nil
		}
		tippingStep := float64(firstChanged) - 0.5
		for stratum := range dosesPerSweep {
			steps = append(steps, tippingStep-1+2*(float64(stratum)+random.Float64())/dosesPerSweep)
		}
		return steps
	})
}
