// Package wire encodes the controller contract as the protobuf messages in
// controller.proto, and batches them for the protobuf and JSON codecs.
//
// The messages map directly onto the contract's structs. Generated types would
// add an allocation per nested message and a conversion in each direction.
package wire

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// scalars holds a message's varint fields, indexed by field number. In every
// message they are numbered from 1, before the length-delimited fields.
type scalars [10]int64

// encodeTag returns the tag of a field whose number is below 16, as all of the protocol's are.
func encodeTag(field protowire.Number, wireType protowire.Type) byte {
	return byte(protowire.EncodeTag(field, wireType))
}

// appendScalars appends values as the varint fields 1, 2, ..., omitting zeros.
func appendScalars(buffer []byte, values ...int64) []byte {
	for index, value := range values {
		if value != 0 {
			buffer = append(buffer, encodeTag(protowire.Number(index+1), protowire.VarintType))
			buffer = binary.AppendUvarint(buffer, uint64(value))
		}
	}
	return buffer
}

// appendScalarMessage appends a nested message that has only varint fields.
func appendScalarMessage(buffer []byte, field protowire.Number, values ...int64) []byte {
	buffer, start := beginMessage(buffer, field)
	return endMessage(appendScalars(buffer, values...), start)
}

// appendBytes appends a bytes or string field, unless value is empty.
func appendBytes[T string | []byte](buffer []byte, field protowire.Number, value T) []byte {
	if len(value) == 0 {
		return buffer
	}
	buffer, start := beginMessage(buffer, field)
	return endMessage(append(buffer, value...), start)
}

// beginMessage appends a nested message's tag and one byte for its length, and
// returns the offset of its content.
func beginMessage(buffer []byte, field protowire.Number) ([]byte, int) {
	buffer = append(buffer, encodeTag(field, protowire.BytesType), 0)
	return buffer, len(buffer)
}

// endMessage writes the length of the content at start, moving the content if
// the length needs more than one byte.
func endMessage(buffer []byte, start int) []byte {
	length := len(buffer) - start
	if extra := protowire.SizeVarint(uint64(length)) - 1; extra > 0 {
		buffer = append(buffer, make([]byte, extra)...)
		copy(buffer[start+extra:], buffer[start:start+length])
	}
	binary.PutUvarint(buffer[start-1:], uint64(length))
	return buffer
}

// parseMessage returns the varint fields of data, and passes each
// length-delimited field to visit, which may be nil. It skips unknown fields.
func parseMessage(data []byte, visit func(field protowire.Number, value []byte) error) (values scalars, err error) {
	for len(data) > 0 {
		// Nearly every tag has one byte, which is not worth a call.
		field, wireType := protowire.DecodeTag(uint64(data[0]))
		size := 1
		if data[0] >= 0x80 || field == 0 {
			field, wireType, size = protowire.ConsumeTag(data)
		}
		if size < 0 {
			return values, protowire.ParseError(size)
		}
		data = data[size:]
		switch {
		case wireType == protowire.VarintType && int(field) < len(values):
			var value uint64
			value, size = protowire.ConsumeVarint(data)
			values[field] = int64(value)
		case wireType == protowire.BytesType && visit != nil:
			var value []byte
			if value, size = protowire.ConsumeBytes(data); size >= 0 {
				if err := visit(field, value); err != nil {
					return values, err
				}
			}
		default:
			size = protowire.ConsumeFieldValue(field, wireType, data)
		}
		if size < 0 {
			return values, protowire.ParseError(size)
		}
		data = data[size:]
	}
	return values, nil
}

func encodeBool(value bool) int64 { return int64(protowire.EncodeBool(value)) }
