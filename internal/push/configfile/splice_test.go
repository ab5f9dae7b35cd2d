package configfile

// This file is a prototype that splices edited bytes into a file. journal/configfile-splicing.md has its results.

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v4"
)

var corpusDirectory = flag.String("corpus", "", "directory with YAML and JSON files for TestSplicing")

var (
	errNoSplice      = errors.New("no splice parses to the expected values")
	plainNamePattern = regexp.MustCompile(`^[A-Za-z_][\w.-]*$`)
	commentPattern   = regexp.MustCompile(`(?m)(?:^|\s)#.*`)
)

// findOffset converts the parser's line and column, which counts characters, to an index of content.
func findOffset(content []byte, node *yaml.Node) int {
	offset := 0
	for range node.Line - 1 {
		offset += bytes.IndexByte(content[offset:], '\n') + 1
	}
	characters := bytes.Runes(content[offset:min(len(content), offset+4*node.Column)])
	return offset + len(string(characters[:min(len(characters), node.Column-1)]))
}

// listEnds returns the offsets in (start, limit] at which a value may end. The parser reports only where nodes start.
func listEnds(content []byte, start, limit int) (ends []int) {
	for end := start + 1; end <= limit; end++ {
		rest := bytes.TrimLeft(content[end:], " \t")
		if !bytes.ContainsAny(content[end-1:end], " \t\r\n") && (len(rest) == 0 || bytes.ContainsAny(rest[:1], "\r\n#,}]")) {
			ends = append(ends, end)
		}
	}
	return ends
}

type splice struct {
	start, end int
	text       string
}

// listSplices returns the candidates that give the entry at path the value that it has in expected.
func listSplices(content []byte, mapping *yaml.Node, limit int, path []string, expected *Document) (splices []splice) {
	for depth, name := range path {
		if mapping.Kind != yaml.MappingNode || len(mapping.Content) == 0 {
			return nil
		}
		isFlow, node, text := mapping.Style&yaml.FlowStyle != 0, expected.findNode(path[:depth+1]), []byte(nil)
		if node != nil {
			text, _ = appendJSON(nil, node)
		}
		index := 0
		for index < len(mapping.Content) && mapping.Content[index].Value != name {
			index += 2
		}
		if index == len(mapping.Content) {
			last, separator := mapping.Content[index-2], ","
			if !isFlow {
				separator = ""
			}
			if isFlow || !plainNamePattern.MatchString(name) {
				name = fmt.Sprintf("%q", name)
			}
			for _, end := range listEnds(content, findOffset(content, last), limit) {
				if rest := bytes.TrimLeft(content[end:], " \t"); !bytes.HasPrefix(rest, []byte("#")) {
					splices = append(splices, splice{end, end, separator + "\n" + strings.Repeat(" ", last.Column-1) + name + ": " + string(text)})
				}
			}
			return splices
		}
		key, value := mapping.Content[index], mapping.Content[index+1]
		isLast := index+2 == len(mapping.Content)
		if !isLast {
			limit = findOffset(content, mapping.Content[index+2])
		}
		if node != nil && depth < len(path)-1 && len(value.Content) > 0 {
			mapping = value
			continue
		}
		keyStart := findOffset(content, key)
		colon := keyStart + min(len(key.Value), len(content)-keyStart)
		colon += bytes.IndexByte(content[colon:], ':')
		for _, end := range listEnds(content, colon, limit) {
			before := bytes.TrimRight(content[:keyStart], " \t\r\n")
			switch {
			case node != nil:
				splices = append(splices, splice{colon + 1, end, " " + string(text)})
			case isFlow && isLast:
				splices = append(splices, splice{len(bytes.TrimSuffix(before, []byte(","))), end, ""})
			case isFlow:
				splices = append(splices, splice{keyStart, limit, ""})
			default:
				splices = append(splices, splice{len(before), end, ""})
			}
		}
		return splices
	}
	return nil
}

// spliceValue returns content with the JSON text as the value of key, or without key if text is empty.
func spliceValue(name string, content []byte, key, text string) ([]byte, error) {
	expected, err := parseContent(name, content)
	if err != nil {
		return nil, err
	}
	path := expected.resolvePath(key)
	var positions yaml.Node
	if err := errors.Join(expected.setValue(key, text), yaml.Unmarshal(content, &positions)); err != nil || len(positions.Content) == 0 {
		return nil, errors.Join(err, errNoSplice)
	}
	for _, candidate := range listSplices(content, positions.Content[0], len(content), path, expected) {
		spliced := slices.Concat(content[:candidate.start], []byte(candidate.text), content[candidate.end:])
		if parsed, err := parseContent(name, spliced); err == nil && isEqualNode(parsed.root, expected.root) {
			return spliced, nil
		}
	}
	return nil, errNoSplice
}

// countLostLines counts the lines of before that after lacks.
func countLostLines(before, after []byte) (count int) {
	remaining := map[string]int{}
	for line := range strings.Lines(string(after)) {
		remaining[line]++
	}
	for line := range strings.Lines(string(before)) {
		if remaining[line]--; remaining[line] < 0 {
			count++
		}
	}
	return count
}

// compareWriters adds the outcomes of one edit under both writers to totals.
func compareWriters(t *testing.T, totals map[string]int, kind, name string, content []byte, key, text string) {
	document, err := parseContent(name, content)
	if err != nil {
		return
	}
	start := time.Now()
	encoded, encodeErr := document.applyValues(map[string]string{key: text}, nil)
	middle := time.Now()
	spliced, spliceErr := spliceValue(name, content, key, text)
	totals["microseconds of the encoder"] += int(middle.Sub(start).Microseconds())
	totals["microseconds of the splicer"] += int(time.Since(middle).Microseconds())
	totals[kind]++
	switch {
	case encodeErr != nil && spliceErr != nil:
		totals[kind+": both fail"]++
	case encodeErr != nil:
		totals[kind+": only the encoder fails"]++
	case spliceErr != nil:
		totals[kind+": only the splicer fails"]++
		t.Logf("splicer fails: %s %s=%s", name, key, text)
	default:
		if len(commentPattern.FindAll(spliced, -1)) < len(commentPattern.FindAll(encoded, -1)) {
			totals[kind+": the splicer loses a comment"]++
		}
		if countLostLines(content, encoded) > countLostLines(content, spliced) {
			totals[kind+": the encoder rewrites more lines"]++
		}
	}
}

// TestSplicing sets, adds and removes three keys of each file of the corpus.
func TestSplicing(t *testing.T) {
	if *corpusDirectory == "" {
		t.Skip("needs -corpus")
	}
	totals, isSeen := map[string]int{}, map[string]bool{}
	_ = filepath.WalkDir(*corpusDirectory, func(path string, _ fs.DirEntry, _ error) error {
		if !slices.Contains([]string{".yaml", ".yml", ".json"}, filepath.Ext(path)) {
			return nil
		}
		content, _ := os.ReadFile(path)
		if len(content) > 8<<10 || isSeen[string(content)] {
			return nil
		}
		isSeen[string(content)] = true
		document, err := parseContent(path, content)
		if err != nil {
			return nil
		}
		keys := slices.Sorted(maps.Keys(document.indexLeaves(nil)))
		if keys = slices.DeleteFunc(keys, func(key string) bool { return slices.Contains(strings.Split(key, "."), "") }); len(keys) == 0 {
			return nil
		}
		totals["files"]++
		for _, key := range slices.Compact([]string{keys[0], keys[len(keys)/2], keys[len(keys)-1]}) {
			compareWriters(t, totals, "set", path, content, key, `"new"`)
			compareWriters(t, totals, "add", path, content, key[:strings.LastIndexByte(key, '.')+1]+"added", `"new"`)
			compareWriters(t, totals, "remove", path, content, key, "")
		}
		return nil
	})
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%s: %d", name, totals[name])
	}
}
