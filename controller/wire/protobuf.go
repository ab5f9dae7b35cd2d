package wire

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kobaltline/twin/controller"
)

const (
	lengthPrefixBytes = 4
	// firstInputsField plus a role is the RequestBatch field of that role's inputs.
	firstInputsField       = 3
	responseDecisionsField = 2
)

// Protobuf is the codec whose frames are a big-endian uint32 length followed by
// a RequestBatch or ResponseBatch message.
type Protobuf struct{}

// Name implements Codec.
func (Protobuf) Name() string { return "protobuf" }

// ReadFrame implements Codec.
func (Protobuf) ReadFrame(reader *bufio.Reader) ([]byte, error) {
	var prefix [lengthPrefixBytes]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(prefix[:])
	if length > MaxFrameBytes {
		buffered, _ := reader.Peek(reader.Buffered())
		return nil, fmt.Errorf("%w: length prefix %d exceeds %d bytes in %.80q", ErrFrameTooLarge, length, MaxFrameBytes, append(prefix[:], buffered...))
	}
	frame := make([]byte, length)
	_, err := io.ReadFull(reader, frame)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return frame, err
}

// AppendRequests implements Codec.
func (Protobuf) AppendRequests(buffer []byte, batch Batch) ([]byte, error) {
	return appendFrame(buffer, firstInputsField+protowire.Number(batch.Role), batch.Messages, Version, batch.ID), nil
}

// AppendResponses implements Codec.
func (Protobuf) AppendResponses(buffer []byte, batch Batch) ([]byte, error) {
	return appendFrame(buffer, responseDecisionsField, batch.Messages, batch.ID), nil
}

func appendFrame(buffer []byte, field protowire.Number, messages [][]byte, header ...int64) []byte {
	start := len(buffer)
	buffer = appendScalars(binary.BigEndian.AppendUint32(buffer, 0), header...)
	for _, message := range messages {
		buffer = protowire.AppendBytes(protowire.AppendTag(buffer, field, protowire.BytesType), message)
	}
	binary.BigEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-lengthPrefixBytes))
	return buffer
}

// ParseRequests implements Codec.
func (Protobuf) ParseRequests(frame []byte) (Batch, error) {
	var batch Batch
	values, err := parseMessage(frame, func(field protowire.Number, value []byte) error {
		if field < firstInputsField || field >= firstInputsField+controller.RoleCount {
			return nil
		}
		return batch.addRequest(controller.Role(field-firstInputsField), value)
	})
	if err != nil {
		return Batch{}, err
	}
	batch.ID = values[2]
	return batch, checkVersion(values[1])
}

// ParseResponses implements Codec.
func (Protobuf) ParseResponses(frame []byte) (Batch, error) {
	var batch Batch
	values, err := parseMessage(frame, func(field protowire.Number, value []byte) error {
		if field == responseDecisionsField {
			batch.Messages = append(batch.Messages, value)
		}
		return nil
	})
	batch.ID = values[1]
	return batch, err
}
