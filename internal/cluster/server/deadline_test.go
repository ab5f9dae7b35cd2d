package server

import (
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestResponseFailsWhenTheClientStopsReading(t *testing.T) {
	result := make(chan error, 1)
	listener := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, err := deadlineWriter{w, 100 * time.Millisecond}.Write(make([]byte, 64<<20))
		result <- err
	}))
	defer listener.Close()
	response, err := listener.Client().Get(listener.URL)
	testsupport.RequireNoError(t, err)
	defer response.Body.Close()
	testsupport.RequireError(t, <-result, os.ErrDeadlineExceeded)
}
