package spec

import (
	"fmt"
	"sync"
	"time"

	"cel.dev/cel-go/cel"
	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	maxExpressionBytes  = 4096
	maxExpressionCost   = 10_000
	effectCacheSize     = 4096
	maxCachedValueBytes = 256
)

var getEffectEnvironment = sync.OnceValues(func() (*cel.Env, error) {
	return cel.NewEnv(
		cel.Variable("value", cel.DynType),
		cel.CrossTypeNumericComparisons(true),
		cel.ParserExpressionSizeLimit(maxExpressionBytes),
	)
})

// compiledEffects caches programs by expression. lru.New fails only on a size below 1.
var compiledEffects, _ = lru.New[string, cel.Program](effectCacheSize)

func compileEffect(expression string) (cel.Program, error) {
	if program, isCached := compiledEffects.Get(expression); isCached {
		return program, nil
	}
	environment, err := getEffectEnvironment()
	if err != nil {
		return nil, err
	}
	tree, issues := environment.Compile(expression)
	if issues.Err() != nil {
		return nil, fmt.Errorf("invalid CEL expression: %w", issues.Err())
	}
	program, err := environment.Program(tree, cel.CostLimit(maxExpressionCost))
	if err != nil {
		return nil, err
	}
	compiledEffects.Add(expression, program)
	return program, nil
}

type effectInput struct {
	expression string
	value      Value
	target     *Key
}

// effectResults caches evaluateEffect, whose input is the same for most services of a fleet.
var effectResults, _ = lru.New[effectInput, Value](effectCacheSize)

// evaluateEffect returns the result of expression as a value of the target key.
func evaluateEffect(expression string, value Value, target *Key) (Value, error) {
	input := effectInput{expression, value, target}
	if result, isCached := effectResults.Get(input); isCached {
		return result, nil
	}
	result, err := runEffect(expression, value, target)
	if err == nil && len(value) <= maxCachedValueBytes {
		effectResults.Add(input, result)
	}
	return result, err
}

func runEffect(expression string, value Value, target *Key) (Value, error) {
	program, err := compileEffect(expression)
	if err != nil {
		return "", err
	}
	result, _, err := program.Eval(map[string]any{"value": value.Decode()})
	if err != nil {
		return "", err
	}
	if duration, isDuration := result.Value().(time.Duration); isDuration {
		return target.normalizeValue(duration.Round(time.Millisecond).String())
	}
	return target.normalizeValue(fmt.Sprint(result.Value()))
}
