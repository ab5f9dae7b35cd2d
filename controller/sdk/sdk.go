// Package sdk runs Go controllers as a child process of a twin worker:
//
//	func main() {
//		if err := sdk.Serve(os.Stdin, os.Stdout, sdk.Controllers{Repair: myRepair{}}); err != nil {
//			log.Fatal(err)
//		}
//	}
//
// Stdout carries the protocol, so logs must go to stderr.
package sdk

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
)

const readBufferBytes = 64 << 10

// Controllers holds the roles that a process implements; the others are nil.
type Controllers struct {
	Autoscaler controller.Autoscaler
	Repair     controller.Repair
	Pusher     controller.Pusher
	// NodeAutoscaler is called only in a fleet with shared machines.
	NodeAutoscaler controller.NodeAutoscaler
}

// Serve answers request batches from input on output until input ends. It
// detects the codec. An error or panic in Decide is reported as that decision's
// result, because the input may be speculative.
func Serve(input io.Reader, output io.Writer, controllers Controllers) error {
	if file, isFile := input.(*os.File); isFile {
		input = wire.NewPipeReader(file)
	}
	reader := bufio.NewReaderSize(input, readBufferBytes)
	codec := detectCodec(reader)
	handlers := [controller.RoleCount]handler{
		controller.RoleAutoscaler:     newHandler(wire.Autoscaler, controllers.Autoscaler),
		controller.RoleRepair:         newHandler(wire.Repair, controllers.Repair),
		controller.RolePusher:         newHandler(wire.Pusher, controllers.Pusher),
		controller.RoleNodeAutoscaler: newHandler(wire.NodeAutoscaler, controllers.NodeAutoscaler),
	}
	var replies, response []byte
	for {
		frame, err := codec.ReadFrame(reader)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read request batch: %w", err)
		}
		batch, err := codec.ParseRequests(frame)
		if err != nil {
			return fmt.Errorf("parse request batch: %w", err)
		}
		replies = replies[:0]
		for index, request := range batch.Messages {
			start := len(replies)
			replies = handlers[batch.Role](replies, request)
			batch.Messages[index] = replies[start:]
		}
		if response, err = codec.AppendResponses(response[:0], batch); err != nil {
			return fmt.Errorf("encode response batch: %w", err)
		}
		if _, err := output.Write(response); err != nil {
			return fmt.Errorf("write response batch: %w", err)
		}
	}
}

// detectCodec inspects the first byte. No valid length prefix starts with '{'.
func detectCodec(reader *bufio.Reader) wire.Codec {
	if first, err := reader.Peek(1); err == nil && first[0] == '{' {
		return wire.JSON{}
	}
	return wire.Protobuf{}
}

// handler appends to buffer the Decision message that answers request.
type handler func(buffer, request []byte) []byte

func newHandler[S, O any](schema wire.Schema[S, O], implementation controller.Controller[S, O]) handler {
	var input controller.Input[S, O]
	var decision controller.Decision
	decide := func(request []byte) (err error) {
		if implementation == nil {
			return fmt.Errorf("this process does not implement the %s role", schema.Role)
		}
		if err := schema.ParseInput(request, &input); err != nil {
			return err
		}
		defer func() {
			if value := recover(); value != nil {
				err = fmt.Errorf("panic: %v", value)
			}
		}()
		decision.Reset()
		return implementation.Decide(&input, &decision)
	}
	return func(buffer, request []byte) []byte {
		if err := decide(request); err != nil {
			return wire.AppendDecisionError(buffer, err.Error())
		}
		return wire.AppendDecision(buffer, &decision)
	}
}
