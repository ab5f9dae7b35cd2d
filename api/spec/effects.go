package spec

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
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
	if err := checkIteratesInOrder(tree.NativeRep()); err != nil {
		return nil, err
	}
	program, err := environment.Program(tree, cel.CostLimit(maxExpressionCost))
	if err != nil {
		return nil, err
	}
	compiledEffects.Add(expression, program)
	return program, nil
}

// checkIteratesInOrder refuses a macro such as filter or map over anything that may be a map. CEL visits a
// map's keys in random order, so the effect could differ from one run to the next.
func checkIteratesInOrder(tree *ast.AST) error {
	for _, loop := range ast.MatchDescendants(ast.NavigateAST(tree), ast.KindMatcher(ast.ComprehensionKind)) {
		source := loop.AsComprehension().IterRange()
		// The value of a key is never a map with members, because those are keys of their own.
		isKeyValue := source.Kind() == ast.IdentKind && source.AsIdent() == "value"
		if loop.AsComprehension().IterVar() == "value" || !isKeyValue && tree.GetType(source.ID()).Kind() != cel.ListKind {
			return errors.New("an effect may iterate only over a list or over the key's value, because the order of a map is random")
		}
	}
	return nil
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
