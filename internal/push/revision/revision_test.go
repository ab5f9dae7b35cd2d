package revision

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestValuesRoundTripWithTheirDottedNames(t *testing.T) {
	for _, text := range []string{
		`1.10`, `"text"`, `{}`, `[{"a":1}]`, `{"pool":{"max":1,"min":{}}}`, `{"pool.max":1,"user":null}`,
		`{"org.example":"info","org.example.sql":"debug"}`, `{"a":{"b.c":{"d.e.f":1}}}`, `{"":1,"a.":{".b":2}}`,
	} {
		values := testsupport.RequireValue(ParseValues("app.db", text))
		testsupport.AssertEqual(t, "JSON text", values.FormatJSON("app.db"), text)
	}
}

func TestSpellingsOfOneValueAreEqual(t *testing.T) {
	nested := testsupport.RequireValue(ParseValues("db", ` {"pool": {"max": "\u0041"}, "list": [{"b": 1, "a": 2}]}`))
	flat := testsupport.RequireValue(ParseValues("db", `{"list":[{"a":2,"b":1}],"pool.max":"A"}`))
	testsupport.AssertEqual(t, "changes", nested.ListChanges(flat), nil)
	testsupport.AssertEqual(t, "path of an escaped key", ParsePath(".drain_time"), ParsePath("drain_time"))
	if _, err := ParseValues("db", "{"); err == nil {
		t.Error("malformed JSON was accepted")
	}
}

var testPaths = []Path{"db", "db-x", "db.host", "db.pool", "db.pool.max", "dbx", "mode"}

func TestPathSetsAgreeWithALinearSearch(t *testing.T) {
	for mask := range 1 << len(testPaths) {
		paths := Paths(testPaths).Select(func(path Path) bool { return mask>>slices.Index(testPaths, path)&1 == 1 })
		for _, path := range testPaths {
			isParent := func(other Path) bool { return strings.HasPrefix(string(path)+".", string(other)+".") }
			isMember := func(other Path) bool { return strings.HasPrefix(string(other), string(path)+".") }
			testsupport.AssertEqual(t, fmt.Sprint(paths, " covers ", path), paths.Covers(path), slices.ContainsFunc(paths, isParent))
			testsupport.AssertEqual(t, fmt.Sprint(paths, " overlaps ", path), paths.Overlaps(path), slices.ContainsFunc(paths, isParent) || slices.ContainsFunc(paths, isMember))
		}
	}
}

var testHosts = []Scope{{"a", "h0", 1}, {"a", "h1", 1}, {"b", "h2", 1}, {"b", "h3", 1}, {"c", "h4", 1}}

// setNaively is SetPath on a map of leaves.
func setNaively(file map[Path]Value, path Path, value Value) {
	for leaf := range file {
		if path.Contains(leaf) || value != "" && leaf.Contains(path) {
			delete(file, leaf)
		}
	}
	if value != "" {
		file[path] = value
	}
}

func TestRevisionGivesEachHostWhatANaiveReplayDoes(t *testing.T) {
	for seed := range uint64(300) {
		random, r, files := rand.New(rand.NewPCG(seed, 0)), Revision{}, map[Scope]map[Path]Value{}
		drawValue := func() Value { return []Value{"", "1", "2"}[random.IntN(3)] }
		var votes []Vote
		for _, host := range testHosts {
			leaf := Leaf{Path: "mode", Value: drawValue()}
			files[host], votes = map[Path]Value{}, append(votes, Vote{Scope: host, Values: NewValues(leaf), IsCounted: true})
			setNaively(files[host], leaf.Path, leaf.Value)
		}
		r = r.Capture(Paths{"mode"}, votes, nil)
		for index := range 8 {
			zone, leaf := []string{"", "", "a", "b"}[random.IntN(4)], Leaf{Path: testPaths[random.IntN(len(testPaths))], Value: drawValue()}
			r = r.SetPath(zone, leaf.Path, NewValues(leaf), Source{Rollout: fmt.Sprint(index)})
			var decoded Revision
			testsupport.RequireNoError(t, json.Unmarshal(testsupport.RequireValue(json.Marshal(r)), &decoded))
			if !decoded.Equals(r) || !r.CopyPaths(r.SelectPaths(Paths{leaf.Path}), Paths{leaf.Path}).Equals(r) {
				t.Fatalf("seed %d: the encoding or a copy of its own path has changed %v", seed, r)
			}
			for _, host := range testHosts {
				if zone == "" || zone == host.Zone {
					setNaively(files[host], leaf.Path, leaf.Value)
				}
				actual := map[Path]Value{}
				for _, held := range r.SelectConfig(host).ListValues() {
					actual[held.Path] = held.Value
				}
				testsupport.AssertEqual(t, fmt.Sprint("seed ", seed, ": config of ", host), actual, files[host])
			}
		}
	}
}

func TestCaptureTakesTheDefaultFromAStrictMajorityOrElseTheFallback(t *testing.T) {
	for text, expected := range map[string]Value{"1 1 2": "1", "1 1 2 2": "9", "_ _ 2": "", "": "9"} {
		var votes []Vote
		for index, value := range strings.Fields(text) {
			votes = append(votes, Vote{Scope: testHosts[index], Values: NewValues(Leaf{Path: "mode", Value: Value(strings.Trim(value, "_"))}), IsCounted: true})
		}
		captured := Revision{}.Capture(Paths{"mode"}, votes, NewValues(Leaf{Path: "mode", Value: "9"}))
		testsupport.AssertEqual(t, "default of "+text, captured.SelectConfig(Scope{}).GetValue("mode"), expected)
	}
}

func TestCapturedConfigNeverHasAScalarAndItsMember(t *testing.T) {
	scalar, member, dottedMember := Leaf{Path: "db", Value: "1"}, Leaf{Path: "db.pool.max", Value: "2"}, Leaf{Path: "db.pool.max", Value: "2", DottedNames: 2}
	prefix := Leaf{Path: "db.pool", Value: "3"}
	for name, test := range map[string]struct{ config, leaves, expected Values }{
		"both are captured":            {nil, Values{scalar, member}, Values{member}},
		"both replace a value":         {Values{{Path: member.Path, Value: "9"}}, Values{scalar, member}, Values{member}},
		"the config has the member":    {Values{member}, Values{scalar}, Values{member}},
		"the config has the scalar":    {Values{scalar}, Values{member}, Values{scalar}},
		"the scalar replaces a member": {Values{member}, Values{scalar, {Path: member.Path}}, Values{scalar}},
		"a dotted name is no member":   {nil, Values{prefix, dottedMember}, Values{prefix, dottedMember}},
	} {
		testsupport.AssertEqual(t, name, Config{}.CaptureLeaves(test.config).CaptureLeaves(test.leaves).ListValues(), test.expected)
	}
}
