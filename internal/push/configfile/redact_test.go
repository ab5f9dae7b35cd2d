package configfile

import (
	"strings"
	"testing"
)

func TestParseErrorQuotesNoContent(t *testing.T) {
	for content, expected := range map[string]string{
		"password: *XQ9":             "unknown anchor",
		"password: &XQ9 [*XQ9]":      "anchor",
		"password: !!int XQ9":        "cannot construct",
		"password: {XQ9, XQ9}":       "line 1: mapping key",
		"password: {{XQ9}}":          "line 1: cannot use",
		"a: 1\npassword: @XQ9":       "line 2: found character that cannot start any token",
		`{"password": XQ9} // .json`: "line 1, column 14: invalid literal",
	} {
		path := "config.yaml"
		if strings.HasSuffix(content, ".json") {
			path = "config.json"
		}
		if _, err := parseContent(path, []byte(content)); err == nil || strings.Contains(err.Error(), "X") || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error %v; expected %q, without the value", content, err, expected)
		}
	}
}
