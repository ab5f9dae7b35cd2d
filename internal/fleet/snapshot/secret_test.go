package snapshot

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestFindSecretKey(t *testing.T) {
	isSecret := true
	newest := &spec.FleetConfig{Keys: map[string]spec.ApplicationKey{"mode": {Secret: &isSecret}}}
	for _, test := range []struct{ content, expected string }{
		{`{"defaults":{"mode":"a"},"keys":{"mode":{"secret":false}}}`, "mode"},
		{`{"imported_defaults":{"mode":"a"}}`, "mode"},
		{`{"services":{"api":{"mode":1}}}`, "mode"},
		{`{"imported":{"api":{"db_password":"a"}}}`, "db_password"},
		{`{"set":{"threads":1}}` + "\n" + `{"service":"api","set":{"mode":"a"}}`, "mode"},
		{`{"unset":["mode"],"previous":{"set":{"mode":"a"}}}`, "mode"},
		{`{"format_version":2,"pending_changes":[{"services":["api"],"set":{"mode":"a"}}]}`, "mode"},
		{`{"defaults":{"mode":"(secret)","db_password":"secret:0123456789abcdef","threads":1}}`, ""},
		{`{"defaults":{"token_ttl":1},"keys":{"token_ttl":{"secret":false}}}`, "token_ttl"},
		{`{"defaults":{"autoscaler.token_rate":2},"controllers":{"autoscaler":{"executable":"a","settings":{"autoscaler.token_rate":1}}}}`, ""},
		{`{"controllers":{"repair":{"settings":{"repair.token":"a"}}}}`, "repair.token"},
		{`{"mix":{"controllers":{"repair":{"settings":{"repair.token":"a"}}}}}`, "repair.token"},
		{`{"controllers":{"repair":{"settings":{"repair.token":""}}}}`, ""},
		{"{\"\x00binary", ""},
		{`{"binary`, ""},
		{"", ""},
	} {
		compressed := testsupport.RequireValue(getEncoder()).EncodeAll([]byte(test.content), nil)
		for _, chunk := range [][]byte{[]byte(test.content), compressed} {
			testsupport.AssertEqual(t, test.content, testsupport.RequireValue(FindSecretKey(bytes.NewReader(chunk), newest)), test.expected)
		}
	}
}

func TestFindSecretKeyReturnsReadErrors(t *testing.T) {
	for _, prefix := range []string{"", zstdMagic, `{"defaults":`} {
		if _, err := FindSecretKey(io.MultiReader(strings.NewReader(prefix), iotest.ErrReader(iotest.ErrTimeout)), &spec.FleetConfig{}); err == nil {
			t.Errorf("a read error after %q was ignored", prefix)
		}
	}
}
