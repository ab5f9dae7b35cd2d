package report

import (
	"encoding/xml"
	"math"
	"strings"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

type junitSuite struct {
	XMLName      xml.Name    `xml:"testsuite"`
	Name         string      `xml:"name,attr"`
	TestCount    int         `xml:"tests,attr"`
	FailureCount int         `xml:"failures,attr"`
	ErrorCount   int         `xml:"errors,attr"`
	Seconds      float64     `xml:"time,attr"`
	Cases        []junitCase `xml:"testcase"`
}

type junitCase struct {
	Name      string        `xml:"name,attr"`
	ClassName string        `xml:"classname,attr"`
	Failure   *junitProblem `xml:"failure"`
	Error     *junitProblem `xml:"error"`
	Output    string        `xml:"system-out,omitempty"`
}

type junitProblem struct {
	Message string `xml:"message,attr"`
	Details string `xml:",chardata"`
}

// RenderJUnit returns one test case per scenario. A scenario without a verdict is
// an error, not a skipped test, because CI systems count skipped tests as success.
func RenderJUnit(rehearsal api.Rehearsal) []byte {
	suite := junitSuite{Name: "twin." + getChangeLabel(rehearsal), Seconds: rehearsal.ElapsedSeconds}
	for _, judged := range rehearsal.Verdicts {
		testCase := junitCase{Name: judged.Scenario, ClassName: suite.Name}
		if judged.Result != verdict.Pass {
			details := strings.Join(listFindings(judged, math.MaxInt), "\n")
			firstLine, _, _ := strings.Cut(details, "\n")
			testCase.Failure = &junitProblem{firstLine, details}
			suite.FailureCount++
		} else if judged.Estimate != nil {
			testCase.Output = FormatEstimate(*judged.Estimate) + "\n"
		}
		for _, note := range judged.Notes {
			testCase.Output += note.Message + "\n"
		}
		suite.Cases = append(suite.Cases, testCase)
	}
	for _, pending := range rehearsal.Pending {
		suite.addError(pending.Scenario, "the scenario has no verdict")
	}
	if rehearsal.Error != nil {
		suite.addError("rehearsal", rehearsal.Error.Message)
	}
	suite.TestCount = len(suite.Cases)
	encoded, err := xml.MarshalIndent(suite, "", "  ")
	if err != nil {
		panic(err) // junitSuite always encodes.
	}
	return []byte(xml.Header + string(encoded) + "\n")
}

func (s *junitSuite) addError(name, message string) {
	s.Cases = append(s.Cases, junitCase{Name: name, ClassName: s.Name, Error: &junitProblem{Message: message}})
	s.ErrorCount++
}
