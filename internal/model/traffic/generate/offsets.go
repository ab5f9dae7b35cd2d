package main

import (
	"bytes"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"regexp"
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

// vectorLoopFormat takes the lanes, their mask and a loop's body. It is a loop so that the body can contain continue.
const vectorLoopFormat = "\nfor isDue := %s&%#x != 0; isDue; isDue = false %s"

var takeVectorCall = regexp.MustCompile(`takeVector\w*\(&(\w+)\)`)

// unrollVectorLoop returns a loop over takeVector as one statement for each half of a column.
func unrollVectorLoop(initialization, body []byte) []byte {
	unrolled, lanes := append([]byte("{\n"), initialization...), takeVectorCall.FindSubmatch(body)[1]
	unrolled = fmt.Appendf(unrolled, vectorLoopFormat, lanes, 0x00ff, takeVectorCall.ReplaceAll(body, []byte("0")))
	unrolled = fmt.Appendf(unrolled, vectorLoopFormat, lanes, 0xff00, takeVectorCall.ReplaceAll(body, []byte("simd.Width")))
	return append(unrolled, "\n}"...)
}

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
	replace := func(start, end token.Pos, text []byte) {
		specialized, copiedEnd = append(append(specialized, getText(copiedEnd, start)...), text...), end
	}
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.FuncDecl:
			if statements := node.Body.List; contains(node.Type.Params, "offset int") && len(statements) > maxInlinedStatements {
				start, end := statements[0].Pos(), statements[len(statements)-1].End()
				replace(start, end, fmt.Appendf(nil, offsetSwitchFormat, getText(start, end)))
			}
		case *ast.ForStmt:
			if first, isAssignment := node.Body.List[0].(*ast.AssignStmt); isAssignment && contains(first, "takeVector") {
				var initialization []byte
				if node.Init != nil {
					initialization = getText(node.Init.Pos(), node.Init.End())
				}
				replace(node.Pos(), node.End(), unrollVectorLoop(initialization, getText(node.Body.Pos(), node.Body.End())))
			}
		}
		return node != nil && copiedEnd <= node.Pos()
	})
	return append(specialized, getText(copiedEnd, file.FileEnd)...), nil
}
