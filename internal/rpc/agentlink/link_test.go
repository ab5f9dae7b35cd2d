package agentlink

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

func decodeMessages(data []byte) (messages []*twinv1.RelayMessage) {
	_ = readMessages(bytes.NewReader(data), func(message *twinv1.RelayMessage) error {
		messages = append(messages, message)
		return nil
	})
	return messages
}

// FuzzMessagesRoundTrip also checks that a writer whose context has ended flushes its queue.
func FuzzMessagesRoundTrip(f *testing.F) {
	f.Add([]byte("\x00\x09\x08\x07\x12\x05\x0a\x03\x0a\x01h"))
	f.Add([]byte("\xff\xff\xff\xff\x7f"))
	f.Fuzz(func(t *testing.T, data []byte) {
		messages, outbox := decodeMessages(data), NewQueue[*twinv1.RelayMessage]()
		outbox.Push(messages...)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		var encoded bytes.Buffer
		err := writeMessages(ctx, &encoded, outbox)
		isEqual := func(a, b *twinv1.RelayMessage) bool { return proto.Equal(a, b) }
		if err != nil || !slices.EqualFunc(decodeMessages(encoded.Bytes()), messages, isEqual) {
			t.Errorf("messages %v were encoded as %q, with error %v", messages, encoded.Bytes(), err)
		}
	})
}
