// Package deephash computes a digest of everything that a value references, unexported fields included.
package deephash

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"reflect"
	"slices"
	"sync"
)

// Digest is a SHA-256.
type Digest [sha256.Size]byte

// Compute returns the digest of acyclic values, without the struct fields that have the tag `deephash:"-"`.
// Values of equal types have equal digests only if they are deeply equal. A function, channel or interface causes a panic.
func Compute(values ...any) Digest {
	encoded := make([]byte, 0, 2048)
	for _, value := range values {
		encoded = appendValue(encoded, reflect.ValueOf(value))
	}
	return sha256.Sum256(encoded)
}

// appendValue appends an encoding that is no prefix of that of another value of the type.
func appendValue(encoded []byte, value reflect.Value) []byte {
	switch kind := value.Kind(); {
	case kind == reflect.Bool:
		return appendBool(encoded, value.Bool())
	case value.CanInt():
		return binary.AppendVarint(encoded, value.Int())
	case value.CanUint():
		return binary.AppendUvarint(encoded, value.Uint())
	case value.CanFloat():
		return binary.LittleEndian.AppendUint64(encoded, math.Float64bits(value.Float()))
	case kind == reflect.String:
		return append(binary.AppendUvarint(encoded, uint64(value.Len())), value.String()...)
	case kind == reflect.Struct:
		for _, index := range listFields(value.Type()) {
			encoded = appendValue(encoded, value.Field(index))
		}
		return encoded
	case kind == reflect.Array:
		return appendElements(encoded, value)
	case kind != reflect.Pointer && kind != reflect.Slice && kind != reflect.Map:
		panic(fmt.Sprintf("deephash: a value of kind %s has no digest", kind))
	case value.IsNil():
		return appendBool(encoded, false)
	case kind == reflect.Pointer:
		return appendValue(appendBool(encoded, true), value.Elem())
	case kind == reflect.Slice:
		return appendElements(binary.AppendUvarint(appendBool(encoded, true), uint64(value.Len())), value)
	default:
		return appendEntries(binary.AppendUvarint(appendBool(encoded, true), uint64(value.Len())), value)
	}
}

func appendBool(encoded []byte, value bool) []byte {
	if value {
		return append(encoded, 1)
	}
	return append(encoded, 0)
}

func appendElements(encoded []byte, list reflect.Value) []byte {
	if list.Kind() == reflect.Slice && list.Type().Elem().Kind() == reflect.Uint8 {
		return append(encoded, list.Bytes()...)
	}
	for index := range list.Len() {
		encoded = appendValue(encoded, list.Index(index))
	}
	return encoded
}

func appendEntries(encoded []byte, mapping reflect.Value) []byte {
	entries := make([][]byte, 0, mapping.Len())
	for iterator := mapping.MapRange(); iterator.Next(); {
		entries = append(entries, appendValue(appendValue(nil, iterator.Key()), iterator.Value()))
	}
	slices.SortFunc(entries, bytes.Compare)
	return append(encoded, bytes.Join(entries, nil)...)
}

// fieldsByType caches listFields.
var fieldsByType sync.Map

// listFields returns the indexes of the fields that a digest covers.
func listFields(structType reflect.Type) (indexes []int) {
	if cached, isCached := fieldsByType.Load(structType); isCached {
		return cached.([]int)
	}
	for index := range structType.NumField() {
		if structType.Field(index).Tag.Get("deephash") != "-" {
			indexes = append(indexes, index)
		}
	}
	fieldsByType.Store(structType, indexes)
	return indexes
}
