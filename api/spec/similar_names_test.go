package spec

import (
	"slices"
	"testing"
)

func TestListSimilarNamesFindsTypingErrors(t *testing.T) {
	names := []string{"checkout", "chekout", "order-api", "Order_API", "search", "saerch", "db-1", "db-2", "db-12", "worker", "worker-b", "cart", "card"}
	expected := [][2]string{{"checkout", "chekout"}, {"order-api", "Order_API"}, {"search", "saerch"}}
	if actual := ListSimilarNames(names); !slices.Equal(actual, expected) {
		t.Errorf("ListSimilarNames = %v; expected %v", actual, expected)
	}
}
