package twinv1

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"
)

func TestHeldEntriesHaveTheEncodingOfAMap(t *testing.T) {
	// Release 0.5.0 encodes {"a": {value: "1"}, "b": {}} in field 9 so.
	released := []byte("\x4a\x08\x0a\x01a\x12\x03\x0a\x011" + "\x4a\x05\x0a\x01b\x12\x00")
	request := &PermitRequest{}
	if err := request.SetHeld(map[string]*HeldValue{"b": {}, "a": {Value: "1"}}); err != nil {
		t.Fatal(err)
	}
	if encoded, err := proto.Marshal(request); err != nil || !bytes.Equal(encoded, released) {
		t.Errorf("encoding %q with error %v; expected %q", encoded, err, released)
	}
	if err := proto.Unmarshal(released, request); err != nil || len(request.GetHeld()) != 2 || request.GetHeld()["a"].GetValue() != "1" {
		t.Errorf("decoded values %v with error %v", request.GetHeld(), err)
	}
}
