package workerlink

import (
	"fmt"
	"io"
	"os"
	"syscall"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestSearchFollowsOneRedirectAndAvoidsTheUnreachableServer(t *testing.T) {
	search := leaderSearch{address: "a", servers: []string{"a", "b", "c"}}
	for index, step := range []struct {
		wasAccepted bool
		cause       error
		// expected holds the next address, the unreachable address, and whether there is a delay.
		expected []any
	}{
		{false, &redirectError{"b"}, []any{"b", "", false}},
		{true, os.ErrDeadlineExceeded, []any{"c", "b", true}},
		{true, io.EOF, []any{"c", "", true}},
		{false, syscall.ECONNREFUSED, []any{"a", "c", true}},
		{false, &redirectError{"c"}, []any{"c", "", false}},
		{false, &redirectError{"a"}, []any{"b", "", true}},
		{false, &redirectError{}, []any{"c", "", true}},
	} {
		delay := search.selectNextServer(step.wasAccepted, step.cause)
		testsupport.AssertEqual(t, fmt.Sprint("step ", index), []any{search.address, search.unreachableAddress, delay > 0}, step.expected)
	}
}
