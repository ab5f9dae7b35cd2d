package model

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
)

var errMalformedState = errors.New("malformed LP state: truncated input, trailing bytes or an out-of-range value")

// codec either encodes or decodes LP state as varints. One function per LP lists the fields for
// both directions, so that AppendState and RestoreState cannot disagree.
type codec struct {
	// buffer is the output so far, or the unread input.
	buffer               []byte
	isDecoding, isFailed bool
}

type integer interface {
	~int | ~int32 | ~int64 | ~uint8 | ~uint16 | ~uint64
}

// finishDecoding returns an error unless the input was valid and is exhausted.
func (c *codec) finishDecoding() error {
	if c.isFailed || len(c.buffer) > 0 {
		return errMalformedState
	}
	return nil
}

// require marks the input as malformed unless condition holds.
func (c *codec) require(condition bool) {
	if !condition && c.isDecoding {
		c.isFailed, c.buffer = true, nil
	}
}

func (c *codec) readInteger() int64 {
	value, length := binary.Varint(c.buffer)
	if c.require(length > 0); !c.isFailed {
		c.buffer = c.buffer[length:]
	}
	return value
}

func codeInteger[T integer](c *codec, value *T) {
	if c.isDecoding {
		*value = T(c.readInteger())
	} else {
		c.buffer = binary.AppendVarint(c.buffer, int64(*value))
	}
}

func codeIntegers[T integer](c *codec, values ...*T) {
	for _, value := range values {
		codeInteger(c, value)
	}
}

// codeIndex codes a value from 0 to limit-1. It decodes any other value as 0, and fails.
func codeIndex[T integer](c *codec, value *T, limit T) {
	codeInteger(c, value)
	if c.require(*value >= 0 && *value < limit); c.isFailed {
		*value = 0
	}
}

func (c *codec) codeBools(values ...*bool) {
	var mask int64
	for bit, value := range values {
		mask |= encodeBool(*value) << bit
	}
	codeInteger(c, &mask)
	if c.isDecoding {
		for bit, value := range values {
			*value = mask>>bit&1 != 0
		}
	}
}

// codeLength codes the length of a list whose elements take at least one byte each.
func codeLength[T any](c *codec, list *[]T) {
	length, limit := len(*list), math.MaxInt
	if c.isDecoding {
		limit = len(c.buffer)
	}
	codeIndex(c, &length, limit)
	if c.isDecoding {
		*list = slices.Grow((*list)[:0], length)[:length]
	}
}

func (c *codec) codeBytes(value *[]byte) {
	codeLength(c, value)
	if !c.isDecoding {
		c.buffer = append(c.buffer, *value...)
		return
	}
	c.require(len(*value) <= len(c.buffer))
	c.buffer = c.buffer[copy(*value, c.buffer):]
}

// codeSparse codes the non-zero elements of a list of fixed length, each after its position.
func codeSparse[T comparable](c *codec, list []T, codeElement func(*T)) {
	var zero T
	var position int // one-based; 0 ends the list
	if c.isDecoding {
		clear(list)
		for codeIndex(c, &position, len(list)+1); position != 0; codeIndex(c, &position, len(list)+1) {
			codeElement(&list[position-1])
		}
		return
	}
	for index := range list {
		if list[index] != zero {
			c.buffer = binary.AppendVarint(c.buffer, int64(index+1))
			codeElement(&list[index])
		}
	}
	c.buffer = append(c.buffer, 0)
}

func (c *codec) codeController(instance *controllerInstance) {
	c.codeBools(&instance.hasChange, &instance.isForced, &instance.wake.OnChange)
	codeIntegers(c, &instance.wake.At, &instance.wake.Below, &instance.wake.AtLeast)
	c.codeBytes(&instance.state)
	if c.isDecoding {
		instance.status = callNone
	}
}
