// Package avx512 is the back end of package vec for amd64 processors with AVX-512. It needs GOEXPERIMENT=simd, and is empty
// in other builds. Package scalar documents the operations.
package avx512
