package wire

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"math/rand"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"testing/quick"

	"github.com/bufbuild/protocompile"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/kobaltline/twin/controller"
)

var codecs = []Codec{Protobuf{}, JSON{}}

// generateValue fills every field of a T, so the tests cover fields added later.
func generateValue[T any](random *rand.Rand) *T {
	value, _ := quick.Value(reflect.TypeFor[T](), random)
	setCustomSettings(value)
	result, _ := reflect.TypeAssert[T](value)
	return &result
}

const customSettings = `{"max_step":"4"}`

// setCustomSettings replaces random text with a JSON object.
func setCustomSettings(value reflect.Value) {
	switch {
	case value.Type() == reflect.TypeFor[controller.CustomSettings]():
		value.SetString(customSettings)
	case value.Kind() == reflect.Struct:
		for _, field := range value.Fields() {
			setCustomSettings(field)
		}
	case value.Kind() == reflect.Slice:
		for _, element := range value.Seq2() {
			setCustomSettings(element)
		}
	}
}

// checkAgainstSchema asserts that the protobuf library, given controller.proto,
// reads the same message from frame as from the JSON encoding of document.
func checkAgainstSchema(t *testing.T, name protoreflect.Name, frame []byte, document any) {
	t.Helper()
	files, err := (&protocompile.Compiler{Resolver: &protocompile.SourceResolver{}}).Compile(t.Context(), "controller.proto")
	if err != nil {
		t.Fatal(err)
	}
	descriptor := files[0].Messages().ByName(name)
	text, err := json.Marshal(document)
	text = regexp.MustCompile(`"kind":"\w+`).ReplaceAllFunc(text, func(match []byte) []byte {
		return append([]byte(`"kind":"ACTION_KIND_`), bytes.ToUpper(match[len(`"kind":"`):])...)
	})
	text = bytes.ReplaceAll(text, []byte(customSettings), []byte(strconv.Quote(customSettings)))
	actual, expected := dynamicpb.NewMessage(descriptor), dynamicpb.NewMessage(descriptor)
	if err := errors.Join(err, proto.Unmarshal(frame[lengthPrefixBytes:], actual), protojson.Unmarshal(text, expected)); err != nil {
		t.Fatal(err)
	}
	if !proto.Equal(actual, expected) {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func checkRoundTrip(t *testing.T, batch Batch, encode func(Codec, []byte, Batch) ([]byte, error), parse func(Codec, []byte) (Batch, error)) {
	t.Helper()
	for _, codec := range codecs {
		stream, encodeError := encode(codec, nil, batch)
		frame, readError := codec.ReadFrame(bufio.NewReader(bytes.NewReader(stream)))
		actual, parseError := parse(codec, frame)
		if err := errors.Join(encodeError, readError, parseError); err != nil || !reflect.DeepEqual(actual, batch) {
			t.Fatalf("%s round trip of a %s batch changed it (error: %v)", codec.Name(), batch.Role, err)
		}
	}
}

func checkRequests[S, O any](t *testing.T, schema Schema[S, O], random *rand.Rand) {
	t.Helper()
	inputs := []*controller.Input[S, O]{generateValue[controller.Input[S, O]](random), {}}
	batch := Batch{ID: 7, Role: schema.Role, Messages: [][]byte{schema.AppendInput(nil, inputs[0]), schema.AppendInput(nil, inputs[1])}}
	frame, _ := Protobuf{}.AppendRequests(nil, batch)
	checkAgainstSchema(t, "RequestBatch", frame, map[string]any{"version": Version, "id": 7, schema.Role.String(): inputs})
	checkRoundTrip(t, batch, Codec.AppendRequests, Codec.ParseRequests)
}

func TestCodecsMatchTheProtobufSchema(t *testing.T) {
	random := rand.New(rand.NewSource(1))
	for range 20 {
		checkRequests(t, Autoscaler, random)
		checkRequests(t, Repair, random)
		checkRequests(t, Pusher, random)

		decision := generateValue[controller.Decision](random)
		for index := range decision.Actions {
			decision.Actions[index].Kind = 1 + decision.Actions[index].Kind%controller.PushMembership
		}
		batch := Batch{ID: 7, Messages: [][]byte{AppendDecision(nil, decision), AppendDecisionError(nil, "failed")}}
		frame, _ := Protobuf{}.AppendResponses(nil, batch)
		checkAgainstSchema(t, "ResponseBatch", frame, map[string]any{"id": 7, "decisions": []any{decision, map[string]string{"error": "failed"}}})
		checkRoundTrip(t, batch, Codec.AppendResponses, Codec.ParseResponses)
	}
}

func TestReadFrameErrors(t *testing.T) {
	for _, test := range []struct {
		codec    Codec
		stream   string
		expected error
	}{
		{Protobuf{}, "", io.EOF},
		{Protobuf{}, "\x00\x00\x00\x05", io.ErrUnexpectedEOF},
		{Protobuf{}, "hello\n", ErrInvalidFrame},
		{JSON{}, "", io.EOF},
		{JSON{}, `{"id"`, io.ErrUnexpectedEOF},
		{JSON{}, "hello\n", ErrInvalidFrame},
		{JSON{}, strings.Repeat("{", MaxFrameBytes+8192), ErrInvalidFrame},
	} {
		if _, err := test.codec.ReadFrame(bufio.NewReader(strings.NewReader(test.stream))); !errors.Is(err, test.expected) {
			t.Errorf("%s stream %.20q: error is %v, expected %v", test.codec.Name(), test.stream, err, test.expected)
		}
	}
}

func TestInvalidJSONBatchesAreRejected(t *testing.T) {
	for _, frame := range []string{
		`{"decisions":[null]}`, `{"decisions":[{"action":[]}]}`, `{"decisions":[{"actions":[{"kind":"reboot"}]}]}`,
		`{"decisions":[{"wake":{"at":1.5}}]}`, `{"decisions":[]} done`,
	} {
		if _, err := (JSON{}).ParseResponses([]byte(frame)); err == nil {
			t.Errorf("ParseResponses accepted %s", frame)
		}
	}
	for _, frame := range []string{`{"version":2}`, `{"version":1,"repair":[{}],"pusher":[{}]}`} {
		if _, err := (JSON{}).ParseRequests([]byte(frame)); err == nil {
			t.Errorf("ParseRequests accepted %s", frame)
		}
	}
}

func FuzzStream(f *testing.F) {
	random := rand.New(rand.NewSource(1))
	for _, codec := range codecs {
		requests, _ := codec.AppendRequests(nil, Batch{Messages: [][]byte{Autoscaler.AppendInput(nil, generateValue[controller.AutoscalerInput](random))}})
		responses, _ := codec.AppendResponses(nil, Batch{Messages: [][]byte{AppendDecision(nil, &controller.Decision{Actions: []controller.Action{{Kind: 1}}})}})
		f.Add(requests)
		f.Add(responses)
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		messages := [][]byte{stream}
		for _, codec := range codecs {
			if frame, err := codec.ReadFrame(bufio.NewReader(bytes.NewReader(stream))); err == nil {
				requests, _ := codec.ParseRequests(frame)
				responses, _ := codec.ParseResponses(frame)
				messages = append(append(messages, requests.Messages...), responses.Messages...)
			}
		}
		for _, message := range messages {
			checkReencoding(t, message, Autoscaler.ParseInput, Autoscaler.AppendInput)
			checkReencoding(t, message, Repair.ParseInput, Repair.AppendInput)
			checkReencoding(t, message, Pusher.ParseInput, Pusher.AppendInput)
			checkReencoding(t, message, func(data []byte, decision *controller.Decision) error {
				_, err := ParseDecision(data, decision)
				return err
			}, AppendDecision)
		}
	})
}

// checkReencoding asserts that the encoding of an accepted message is a fixed point.
func checkReencoding[T any](t *testing.T, message []byte, parse func([]byte, *T) error, encode func([]byte, *T) []byte) {
	t.Helper()
	var first, second T
	if parse(message, &first) != nil {
		return
	}
	encoded := encode(nil, &first)
	if err := parse(encoded, &second); err != nil || !bytes.Equal(encode(nil, &second), encoded) {
		t.Fatalf("%+v became %+v (error: %v)", first, second, err)
	}
}
