package wire

import (
	"bufio"
	"errors"
	"fmt"

	"github.com/kobaltline/twin/controller"
)

// Version is the protocol version that every request batch carries.
const Version = 1

// MaxFrameBytes limits the encoded size of a batch.
const MaxFrameBytes = 64 << 20

// ErrInvalidFrame reports a stream that does not consist of the codec's frames.
var ErrInvalidFrame = errors.New("invalid frame")

// ErrFrameTooLarge is the ErrInvalidFrame of a frame that exceeds MaxFrameBytes.
var ErrFrameTooLarge = fmt.Errorf("%w", ErrInvalidFrame)

// Batch is a list of inputs of one role, or of the decisions that answer them.
type Batch struct {
	// ID pairs a response with its request.
	ID int64
	// Role is set in requests only.
	Role controller.Role
	// Messages holds protobuf messages, whichever codec carries the batch.
	Messages [][]byte
}

// Codec converts batches to and from frames on a byte stream.
type Codec interface {
	// Name returns the codec's name, as spelled in fleet.yaml.
	Name() string
	// ReadFrame returns the content of the next frame, in new memory. It returns
	// io.EOF only if the stream ends between frames.
	ReadFrame(reader *bufio.Reader) ([]byte, error)
	// AppendRequests appends a frame that holds a batch of inputs.
	AppendRequests(buffer []byte, batch Batch) ([]byte, error)
	// ParseRequests decodes a frame's inputs. The result may alias frame.
	ParseRequests(frame []byte) (Batch, error)
	// AppendResponses appends a frame that holds a batch of decisions.
	AppendResponses(buffer []byte, batch Batch) ([]byte, error)
	// ParseResponses decodes a frame's decisions. The result may alias frame.
	ParseResponses(frame []byte) (Batch, error)
}

// ParseCodec returns the codec with the given name. The default is protobuf.
func ParseCodec(name string) (Codec, error) {
	switch name {
	case "", Protobuf{}.Name():
		return Protobuf{}, nil
	case JSON{}.Name():
		return JSON{}, nil
	}
	return nil, fmt.Errorf("unknown codec %q: expected protobuf or json", name)
}

func checkVersion(version int64) error {
	if version != Version {
		return fmt.Errorf("protocol version is %d: expected %d", version, Version)
	}
	return nil
}

// addRequest appends message to the batch, unless it has inputs of another role.
func (b *Batch) addRequest(role controller.Role, message []byte) error {
	if len(b.Messages) > 0 && role != b.Role {
		return fmt.Errorf("batch mixes %s and %s inputs", b.Role, role)
	}
	b.Role, b.Messages = role, append(b.Messages, message)
	return nil
}
