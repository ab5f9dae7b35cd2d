package spec

import "testing"

func TestNameWithAFurtherSuffixIsNoMisspelling(t *testing.T) {
	for names, expected := range map[[2]string]bool{
		{"worker-b", "worker"}: false, {"worker", "worker_b"}: false, {"workers", "worker"}: true, {"work-er", "worker"}: true, {"worker-", "worker"}: true,
	} {
		if _, found := FindIntendedName(names[0], names[1:]); found != expected {
			t.Errorf("%q: found is %t", names, found)
		}
	}
}
