//go:build goexperiment.simd && amd64

package traffic_test

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

func TestVectorKernelsHaveNoSSEInstruction(t *testing.T) {
	listing, err := exec.CommandContext(t.Context(), "go", "build", "-gcflags=-S", ".").CombinedOutput()
	if err != nil {
		t.Fatalf("go build: %v\n%s", err, listing)
	}
	kernelStart := regexp.MustCompile(`^\S+AVX(2|512) STEXT`)
	sseInstruction := regexp.MustCompile(`\)\t[A-UW-Z]\w+\t.*\bX\d+\b`)
	kernelCount, isKernel := 0, false
	for line := range strings.Lines(string(listing)) {
		if !strings.HasPrefix(line, "\t") {
			isKernel = kernelStart.MatchString(line) && !strings.Contains(line, "newKernelSet")
			if isKernel {
				kernelCount++
			}
		} else if isKernel && sseInstruction.MatchString(line) {
			t.Errorf("a vector kernel has the SSE instruction %s", strings.TrimSpace(line))
		}
	}
	if kernelCount == 0 {
		t.Error("the listing has no vector kernel")
	}
}
