// Package avx2 is the back end of package vec for amd64 processors with AVX2. It needs GOEXPERIMENT=simd, and is empty
// in other builds. Package scalar documents the operations.
package avx2
