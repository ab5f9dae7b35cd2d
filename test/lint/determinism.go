// Package lint holds the static analysis that keeps simulation results
// reproducible. Its test applies it to every deterministic package.
package lint

import (
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/tools/go/packages"
)

var (
	bannedImports  = []string{"crypto/rand", "hash/maphash", "os", "net", "syscall"}
	clockFunctions = []string{"time.Now", "time.Since", "time.Until", "time.Sleep", "time.After", "time.AfterFunc", "time.Tick", "time.NewTimer", "time.NewTicker"}
	mapIterators   = []string{"maps.Keys", "maps.Values", "maps.All", "(*sync.Map).Range"}
)

const (
	sortingFunction = "slices.Sorted"
	floatRule       = "floating-point addition, which some architectures fuse with a multiplication; use fixed point"
)

// FindNondeterminism returns one "position: rule" line for each construct in the
// packages' non-test files that can make a result differ between executions.
func FindNondeterminism(patterns ...string) ([]string, error) {
	mode := packages.NeedName | packages.NeedSyntax | packages.NeedTypes | packages.NeedTypesInfo
	loaded, err := packages.Load(&packages.Config{Mode: mode}, patterns...)
	if err != nil {
		return nil, err
	}
	var findings []string
	for _, loadedPackage := range loaded {
		if len(loadedPackage.Errors) > 0 {
			return nil, loadedPackage.Errors[0]
		}
		for _, file := range loadedPackage.Syntax {
			ast.PreorderStack(file, nil, func(node ast.Node, ancestors []ast.Node) bool {
				if rule := findViolatedRule(loadedPackage.TypesInfo, node, ancestors); rule != "" {
					findings = append(findings, fmt.Sprintf("%s: %s", loadedPackage.Fset.Position(node.Pos()), rule))
				}
				return true
			})
		}
	}
	return findings, nil
}

func findViolatedRule(info *types.Info, node ast.Node, ancestors []ast.Node) string {
	switch node := node.(type) {
	case *ast.GoStmt:
		return "go statement; leave concurrency to the engine"
	case *ast.SelectStmt:
		return "select statement; leave concurrency to the engine"
	case *ast.ImportSpec:
		path, _ := strconv.Unquote(node.Path.Value) // The parser has validated the literal.
		if slices.ContainsFunc(bannedImports, func(banned string) bool { return strings.HasPrefix(path+"/", banned+"/") }) {
			return "import of " + path + "; use no I/O, and the hash-based random numbers of package sim"
		}
	case *ast.RangeStmt:
		if _, isMap := info.TypeOf(node.X).Underlying().(*types.Map); isMap {
			return "map iteration; range over slices.Sorted(maps.Keys(m))"
		}
	case *ast.BinaryExpr:
		if (node.Op == token.ADD || node.Op == token.SUB) && isVariableFloat(info, node) {
			return floatRule
		}
	case *ast.AssignStmt:
		if (node.Tok == token.ADD_ASSIGN || node.Tok == token.SUB_ASSIGN) && isVariableFloat(info, node.Lhs[0]) {
			return floatRule
		}
	case *ast.CallExpr:
		name := getCalleeName(info, node)
		if slices.Contains(clockFunctions, name) {
			return "wall-clock function " + name + "; use virtual time"
		}
		if strings.HasPrefix(name, "math/rand") && !strings.Contains(name, ".New") {
			return "global random source " + name + "; use the hash-based random numbers of package sim"
		}
		if slices.Contains(mapIterators, name) && !strings.HasPrefix(getCalleeName(info, ancestors[len(ancestors)-1]), sortingFunction) {
			return "unsorted " + name + "; pass it directly to slices.Sorted or slices.SortedFunc"
		}
	}
	return ""
}

// getCalleeName returns the qualified name of the function that node calls, if any.
func getCalleeName(info *types.Info, node ast.Node) string {
	if call, isCall := node.(*ast.CallExpr); isCall {
		if selector, isSelector := call.Fun.(*ast.SelectorExpr); isSelector {
			if function, isFunction := info.Uses[selector.Sel].(*types.Func); isFunction {
				return function.FullName()
			}
		}
	}
	return ""
}

func isVariableFloat(info *types.Info, expression ast.Expr) bool {
	basic, isBasic := info.TypeOf(expression).Underlying().(*types.Basic)
	return isBasic && basic.Info()&types.IsFloat != 0 && info.Types[expression].Value == nil
}
