package accuracy

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/kobaltline/twin/api/spec"
)

func drawUniform(random *rand.Rand, minimum, maximum float64) float64 {
	return minimum + (maximum-minimum)*random.Float64()
}

func drawLogUniform(random *rand.Rand, minimum, maximum float64) float64 {
	return minimum * math.Pow(maximum/minimum, random.Float64())
}

func drawElement[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func roundToThousandths(value float64) spec.Ratio { return spec.Ratio(1000*value) * spec.One / 1000 }

// setKeys returns the edit that sets alternating keys and values.
func setKeys(keysAndValues ...any) spec.Edit {
	settings := spec.Settings{}
	for index := 0; index < len(keysAndValues); index += 2 {
		settings[fmt.Sprint(keysAndValues[index])] = spec.Value(fmt.Sprint(keysAndValues[index+1]))
	}
	return spec.Edit{Set: settings}
}

func multiplyKey(key string, factor float64) spec.Edit {
	return spec.Edit{Multiply: map[string]spec.Ratio{key: roundToThousandths(factor)}}
}

// drawRandomEdit edits any built-in key. A number moves by 1% to 800%, with as many small steps as large ones.
func drawRandomEdit(random *rand.Rand, config *spec.Config) (name string, edit spec.Edit) {
	keys := spec.ListEffectiveKeys(false)
	key := drawElement(random, keys...)
	if random.IntN(5) == 0 {
		key = drawElement(random, keys[0], keys[0], keys[1]) // Most real changes act through cpu_cost and startup_time.
	}
	current, _ := config.GetValue(key.Name)
	switch {
	case key.Type == "boolean":
		return key.Name, setKeys(key.Name, current != "true")
	case key.Type == "choice":
		return key.Name, setKeys(key.Name, drawElement(random, key.Choices...))
	case current == "0s":
		return key.Name, setKeys(key.Name, spec.Duration(drawLogUniform(random, 5, 2000))*spec.Minute)
	case current == "0":
		return key.Name, setKeys(key.Name, int(drawLogUniform(random, 1, 40)))
	}
	return key.Name, multiplyKey(key.Name, math.Pow(1+drawLogUniform(random, 0.01, 8), drawElement(random, 1.0, -1.0)))
}

// drawScenarios returns scenarios as an operator might write them: one fault, at a fixed time, without `vary`.
func drawScenarios(random *rand.Rand, count int) (scenarios []spec.Scenario) {
	for index := range count {
		fault := spec.Fault{At: spec.Duration(20+random.IntN(180)) * spec.Minute, Duration: spec.Duration(drawLogUniform(random, 2, 50)) * spec.Minute}
		if random.IntN(3) > 0 {
			fault.ServiceRank = spec.ServiceRank{
				By: drawElement(random, spec.RankByHosts, spec.RankByFanIn, spec.RankByFanOut), From: 1 + random.IntN(3), Count: 1 + random.IntN(10),
			}
		}
		size := roundToThousandths(drawUniform(random, 0.05, 0.6))
		fault.Kind = drawElement(random, spec.FaultHostLoss, spec.FaultMassRestart, spec.FaultFalseHealth, spec.FaultHang,
			spec.FaultTrafficSurge, spec.FaultErrors, spec.FaultSlowdown)
		switch fault.Kind {
		case spec.FaultTrafficSurge:
			fault.Factor = spec.One + 2*size
		case spec.FaultErrors:
			fault.Rate = size
		case spec.FaultSlowdown:
			fault.Latency = spec.Duration(drawLogUniform(random, 20, 2000))
		default:
			fault.Fraction = size
		}
		scenarios = append(scenarios, spec.Scenario{Name: fmt.Sprintf("random-%d-%s", index+1, fault.Kind), Mode: spec.ModeDeployed, Faults: []spec.Fault{fault}})
	}
	return scenarios
}
