package wakeup

import "testing"

func TestSendCoalescesPendingSignals(t *testing.T) {
	channel := make(chan struct{}, 1)
	Send(channel)
	Send(channel)
	if len(channel) != 1 {
		t.Errorf("pending signal count = %d; expected 1", len(channel))
	}
}
