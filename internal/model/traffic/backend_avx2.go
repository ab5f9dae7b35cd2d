//go:build goexperiment.simd && amd64

package traffic

import "github.com/kobaltline/twin/internal/model/vec/avx2"

func init() {
	if avx2.IsSupported() {
		kernels, backendName = newKernelSetAVX2(), "avx2"
	}
}
