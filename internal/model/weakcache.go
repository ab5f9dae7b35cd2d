package model

import (
	"maps"
	"sync"
	"weak"
)

// weakCache shares values between runs. The garbage collector frees those that no run uses. It is safe for concurrent use.
type weakCache[K comparable, V any] struct {
	mutex  sync.Mutex
	values map[K]weak.Pointer[V]
}

func newWeakCache[K comparable, V any]() *weakCache[K, V] {
	return &weakCache[K, V]{values: map[K]weak.Pointer[V]{}}
}

// getOrAdd calls create while it holds the cache's mutex.
func (c *weakCache[K, V]) getOrAdd(key K, create func() *V) *V {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	value := c.values[key].Value()
	if value == nil {
		maps.DeleteFunc(c.values, func(_ K, other weak.Pointer[V]) bool { return other.Value() == nil })
		value = create()
		c.values[key] = weak.Make(value)
	}
	return value
}
