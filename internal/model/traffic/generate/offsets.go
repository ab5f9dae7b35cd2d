package main

import (
	"bytes"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
)

// maxInlinedStatements is the length up to which a function is left for the compiler to inline.
const maxInlinedStatements = 3

const offsetSwitchFormat = `switch offset {
case 0:
const offset = 0
%[1]s
case simd.Width:
const offset = simd.Width
%[1]s
default:
panic("offset is neither 0 nor simd.Width")
}`

// specializeOffsets repeats the statements that work on one vector, with a constant offset for each half of a column.
// With a variable one, the compiler needs three further instructions for each load and store.
func specializeOffsets(source []byte) (specialized []byte, _ error) {
	file, err := parser.ParseFile(token.NewFileSet(), "", source, 0)
	if err != nil {
		return nil, err
	}
	getText := func(start, end token.Pos) []byte { return source[start-file.FileStart : end-file.FileStart] }
	contains := func(node ast.Node, text string) bool {
		return bytes.Contains(getText(node.Pos(), node.End()), []byte(text))
	}
	copiedEnd := file.FileStart
	ast.Inspect(file, func(node ast.Node) bool {
		var statements []ast.Stmt
		switch node := node.(type) {
		case *ast.FuncDecl:
			if contains(node.Type.Params, "offset int") && len(node.Body.List) > maxInlinedStatements {
				statements = node.Body.List
			}
		case *ast.ForStmt:
			if first, isAssignment := node.Body.List[0].(*ast.AssignStmt); isAssignment && contains(first, "takeVector") {
				statements = node.Body.List[1:]
			}
		}
		if len(statements) == 0 {
			return true
		}
		start, end := statements[0].Pos(), statements[len(statements)-1].End()
		specialized = fmt.Appendf(append(specialized, getText(copiedEnd, start)...), offsetSwitchFormat, getText(start, end))
		copiedEnd = end
		return false
	})
	return append(specialized, getText(copiedEnd, file.FileEnd)...), nil
}
