//go:build goexperiment.simd && amd64

package traffic

import (
	"github.com/kobaltline/twin/internal/model/vec/avx2"
	"github.com/kobaltline/twin/internal/model/vec/avx512"
)

func init() {
	if avx2.IsSupported() {
		backends["avx2"] = newKernelSetAVX2()
		SelectBackend("avx2")
	}
	if avx512.IsSupported() {
		backends["avx512"] = newKernelSetAVX512()
		SelectBackend("avx512")
	}
}
