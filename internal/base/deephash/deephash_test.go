package deephash

import (
	"reflect"
	"testing"

	"pgregory.net/rapid"
)

type node struct {
	flag    bool
	counts  []int8
	data    []byte
	names   [2]string
	weights map[string]float32
	next    *node
}

// drawNode uses so few values that equal nodes, and nodes that differ in one field, are frequent.
func drawNode(t *rapid.T, depth int) *node {
	drawn := &node{}
	for range 2 {
		switch rapid.IntRange(0, 6).Draw(t, "field") {
		case 0:
			drawn.flag = true
		case 1:
			drawn.counts = append([]int8{}, rapid.SliceOfN(rapid.Int8Range(0, 1), 0, 2).Draw(t, "counts")...)
		case 2:
			drawn.data = append([]byte{}, rapid.SliceOfN(rapid.ByteRange(0, 1), 0, 2).Draw(t, "data")...)
		case 3:
			drawn.names[rapid.IntRange(0, 1).Draw(t, "index")] = "a"
		case 4:
			drawn.weights = rapid.MapOf(rapid.SampledFrom([]string{"", "a", "b"}), rapid.SampledFrom([]float32{0, 0.5})).Draw(t, "weights")
		case 5:
			if depth > 0 {
				drawn.next = drawNode(t, depth-1)
			}
		}
	}
	return drawn
}

func TestDigestsAreEqualExactlyIfValuesAreDeeplyEqual(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var nodes []*node
		for range 20 {
			added := drawNode(t, 2)
			for _, other := range nodes {
				if isEqual := reflect.DeepEqual(added, other); isEqual != (Compute(added) == Compute(other)) {
					t.Fatalf("%+v and %+v: deeply equal is %t, but the digests disagree", added, other, isEqual)
				}
			}
			nodes = append(nodes, added)
		}
	})
}

func TestOnlyATaggedFieldMayHoldAFunction(t *testing.T) {
	type tagged struct {
		callback func() `deephash:"-"`
	}
	if Compute(tagged{func() {}}) != Compute(tagged{}) {
		t.Error("the digest covers a tagged field")
	}
	defer func() {
		if recover() == nil {
			t.Error("an untagged function has a digest")
		}
	}()
	Compute(struct{ Callback func() }{})
}
