package server

import (
	"net/http"
	"slices"
	"time"
)

// A client must read writeSliceBytes of a response within writeTimeout.
const (
	writeTimeout    = 30 * time.Second
	writeSliceBytes = 256 << 10
)

// deadlineWriter fails the response of a client that stops reading, which frees the handler's memory.
// The deadline applies only during a write, so long polls and slow downloads are not limited.
type deadlineWriter struct {
	http.ResponseWriter
	timeout time.Duration
}

func (w deadlineWriter) Write(data []byte) (totalBytes int, err error) {
	// Only test recorders lack deadlines.
	controller := http.NewResponseController(w.ResponseWriter)
	for slice := range slices.Chunk(data, writeSliceBytes) {
		_ = controller.SetWriteDeadline(time.Now().Add(w.timeout))
		byteCount, err := w.ResponseWriter.Write(slice)
		totalBytes += byteCount
		if err != nil {
			return totalBytes, err
		}
	}
	_ = controller.SetWriteDeadline(time.Time{})
	return totalBytes, nil
}

// Unwrap supports http.ResponseController.
func (w deadlineWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
