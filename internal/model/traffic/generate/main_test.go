package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestGeneratedKernelsAreCurrent(t *testing.T) {
	for _, backend := range backends {
		outputName := getOutputName(backend)
		expected, err := generateSource("..", backend)
		if err != nil {
			t.Fatal(err)
		}
		actual, err := os.ReadFile(filepath.Join("..", outputName))
		if err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("%s is out of date (error: %v): run go generate ./internal/model/traffic", outputName, err)
		}
	}
}
