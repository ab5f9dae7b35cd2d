package spec

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/tailscale/hujson"
	"go.yaml.in/yaml/v4"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Limits on one document. A node of the parser's tree takes about 200 bytes, and can stand for one byte of text,
// so the count of values, not the size of the text, bounds the memory.
const (
	maxDocumentBytes = 32 << 20
	// maxDocumentDepth is far above that of a CustomResourceDefinition whose schema embeds a pod template.
	maxDocumentDepth = 1000
	// maxValueCount includes names, and values reached through aliases.
	maxValueCount = 4_000_000
	// maxRequestValueCount is the limit of the documents that clients send to a server: all but fleet.yaml.
	maxRequestValueCount = 500_000
	// maxConcurrentValueCount is the count above which documents are parsed one at a time.
	maxConcurrentValueCount = 10_000
)

var largeDocumentMutex sync.Mutex

// ReadDocument returns the text of a YAML file in UTF-8.
func ReadDocument(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, Errorf("", 0, "%v", err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), maxDocumentBytes+1))
	if err != nil {
		return nil, Errorf("", 0, "%v", err)
	}
	return data, checkDocumentSize(path, data)
}

func checkDocumentSize(file string, data []byte) error {
	if len(data) > maxDocumentBytes {
		return Errorf(file, 0, "the document exceeds the limit of %d MiB", maxDocumentBytes>>20)
	}
	return nil
}

// loadDocument reads the file at path and passes it to parse.
func loadDocument[T any](path string, parse func(file string, data []byte) (T, error)) (document T, err error) {
	data, err := ReadDocument(path)
	if err != nil {
		return document, err
	}
	return parse(path, data)
}

// parseDocument parses data, which holds JSON or at most one non-empty YAML document.
func parseDocument[T any](file string, data []byte, read func(*decoder, *yaml.Node) T) (T, error) {
	return parseWithLimit(file, data, maxRequestValueCount, read)
}

// parseJSONDocument is parseDocument for UnmarshalJSON methods.
func parseJSONDocument[T any](data []byte, read func(*decoder, *yaml.Node) T) (T, error) {
	return parseDocument("", data, read)
}

func parseWithLimit[T any](file string, data []byte, valueLimit int, read func(*decoder, *yaml.Node) T) (document T, err error) {
	err = visitDocuments(file, data, valueLimit, func(d *decoder, roots []*yaml.Node) {
		if len(roots) > 1 {
			d.failf(roots[1], "the file holds more than one YAML document")
		}
		roots = append(roots, &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!null", Line: 1})
		document = read(d, roots[0])
	})
	return document, err
}

// LoadValues returns the non-empty documents of any YAML or JSON file, as trees of map[string]any, []any, string,
// bool, json.Number and nil. A scalar that is not plain JSON, such as 0644, off or !Ref name, is an Unportable.
// A name may be repeated with an equal value, as in the output of Helm's templates.
func LoadValues(path string) ([]any, error) {
	return loadDocument(path, ParseValues)
}

// ParseValues is LoadValues for the content of a file.
func ParseValues(file string, data []byte) (documents []any, err error) {
	err = visitDocuments(file, data, maxValueCount, func(d *decoder, roots []*yaml.Node) {
		d.keepsUnportable = true
		reader := treeReader{decoder: d, name: "the document", maxBytes: maxDocumentBytes, maxDepth: maxDocumentDepth}
		for _, root := range roots {
			documents = append(documents, reader.readTree(root, 0))
		}
	})
	return documents, err
}

// visitDocuments passes the roots of the non-empty documents of data to visit, and returns its decoder's error.
func visitDocuments(file string, data []byte, valueLimit int, visit func(d *decoder, roots []*yaml.Node)) error {
	if err := checkDocumentSize(file, data); err != nil {
		return err
	}
	valueCount := estimateValueCount(data)
	if valueCount > valueLimit {
		return Errorf(file, 0, "the document has about %d names and values, and exceeds the limit of %d", valueCount, valueLimit)
	}
	if valueCount > maxConcurrentValueCount {
		largeDocumentMutex.Lock()
		defer largeDocumentMutex.Unlock()
	}
	roots, err := parseTrees(file, data)
	if err != nil {
		return err
	}
	d := &decoder{file: file, valueLimit: valueLimit}
	visit(d, slices.DeleteFunc(roots, isNull))
	return d.err
}

// estimateValueCount bounds the nodes of a document before it is parsed: each needs an indicator character.
// Those inside strings count too.
func estimateValueCount(data []byte) (count int) {
	for index, character := range data {
		switch character {
		case ',', '[', '{':
			count++
		case ':', '?':
			count += 2
		case '-':
			if index+1 == len(data) || data[index+1] <= ' ' || data[index+1] >= utf8.RuneSelf {
				count++
			}
		}
	}
	return count
}

// The parser refuses the directive of YAML 1.2, although it reads that version's scalars.
var versionDirectivePattern = regexp.MustCompile(`\A((?:\s*#.*\n)*\s*)%YAML +1\.2\b`)

// parseTrees reads JSON with a JSON parser. It is not an exact subset of YAML: it also allows
// surrogate pairs and indentation with tabs, and may have comments.
func parseTrees(file string, data []byte) (roots []*yaml.Node, err error) {
	data = bytes.ReplaceAll(data, []byte("\n\ufeff"), []byte("\n")) // The parser would keep the mark of a concatenated file in its first name.
	if standard, isJSON := standardizeJSON(data); isJSON {
		return parseJSONTrees(file, standard)
	}
	stream := yaml.NewDecoder(bytes.NewReader(versionDirectivePattern.ReplaceAll(data, []byte("$1"))))
	for {
		var document yaml.Node
		err := stream.Decode(&document)
		if errors.Is(err, io.EOF) {
			return roots, nil
		} else if err != nil {
			return nil, convertSyntaxError(file, data, err)
		}
		roots = append(roots, document.Content[0])
	}
}

// standardizeJSON replaces the comments and trailing commas of JSON with spaces. isJSON is false for any other text.
func standardizeJSON(data []byte) (standard []byte, isJSON bool) {
	const maxContainerCount = 100_000 // The parser is recursive, and has no limit of its own on the depth.
	if json.Valid(data) || isJSONObjectStream(data) {
		return data, true
	} else if bytes.Count(data, []byte("["))+bytes.Count(data, []byte("{")) > maxContainerCount {
		return nil, false
	}
	standard, err := hujson.Standardize(slices.Concat(data, []byte("\n"))) // A line comment needs its newline.
	return standard, err == nil && json.Valid(standard)
}

// isJSONObjectStream reports whether data consists of JSON objects that follow each other.
func isJSONObjectStream(data []byte) bool {
	stream := json.NewDecoder(bytes.NewReader(data))
	for isFirst := true; ; isFirst = false {
		var value json.RawMessage
		if err := stream.Decode(&value); err != nil || value[0] != '{' {
			return errors.Is(err, io.EOF) && !isFirst
		}
	}
}

// parseJSONTrees converts a sequence of valid JSON values. It keeps the lines, the order and the duplicates of members.
func parseJSONTrees(file string, data []byte) ([]*yaml.Node, error) {
	if !utf8.Valid(data) {
		return nil, Errorf(file, 0, "the document is not valid UTF-8")
	}
	stream := json.NewDecoder(bytes.NewReader(data))
	stream.UseNumber()
	parents, line := []*yaml.Node{{}}, 1
	for len(parents) > 1 || stream.More() {
		start := stream.InputOffset()
		token, err := stream.Token()
		if err != nil {
			return nil, Errorf(file, line, "invalid JSON: %v", err)
		}
		line += bytes.Count(data[start:stream.InputOffset()], []byte("\n"))
		if token == json.Delim('}') || token == json.Delim(']') {
			parents = parents[:len(parents)-1]
			continue
		}
		node, parent := convertJSONToken(token), parents[len(parents)-1]
		node.Line, parent.Content = line, append(parent.Content, node)
		if node.Kind != yaml.ScalarNode {
			parents = append(parents, node)
		}
	}
	return parents[0].Content, nil
}

func convertJSONToken(token json.Token) *yaml.Node {
	switch token {
	case json.Delim('{'):
		return &yaml.Node{Kind: yaml.MappingNode}
	case json.Delim('['):
		return &yaml.Node{Kind: yaml.SequenceNode}
	case nil:
		return &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!null", Value: "null"}
	}
	node := &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: fmt.Sprint(token)}
	switch token := token.(type) {
	case string:
		node.Style = yaml.DoubleQuotedStyle
	case bool:
		node.Tag = "!!bool"
	case json.Number:
		if _, err := token.Float64(); err == nil { // As in YAML, a number that overflows is text.
			node.Tag = "!!float"
		}
	}
	return node
}

// syntaxHints name what editors and pasting from a web page leave behind, which the parser's messages do not.
var syntaxHints = []struct {
	pattern *regexp.Regexp
	advice  string
}{
	{regexp.MustCompile("```"), "remove the Markdown code fence"},
	{regexp.MustCompile("\u00a0"), "replace the non-breaking space (U+00A0) with a space"},
	{regexp.MustCompile(`(?m)^ *\t`), "indent with spaces instead of the tab"},
}

func convertSyntaxError(file string, data []byte, err error) error {
	line, cause := 0, err.Error()
	if syntaxError, isSyntaxError := errors.AsType[*yaml.LoadError](err); isSyntaxError {
		line, cause = syntaxError.Mark.Line, syntaxError.Message
		if start := syntaxError.ContextMark.Line; start > 0 && start != line {
			cause += fmt.Sprintf(" %s that starts in line %d", syntaxError.ContextMsg, start)
		}
	}
	for _, hint := range syntaxHints {
		if match := hint.pattern.FindIndex(data); match != nil {
			cause += fmt.Sprintf("; %s in line %d", hint.advice, bytes.Count(data[:match[0]], []byte("\n"))+1)
		}
	}
	return Errorf(file, line, "invalid YAML: %s", cause)
}
