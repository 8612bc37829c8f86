package history

import (
	"unsafe"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

type row [scenario.RowValues]float32

// rowAt is for a little-endian machine, as the product is.
func rowAt(data []byte, index int) *row {
	return (*row)(unsafe.Pointer((*[rowBytes]byte)(data[index*rowBytes:])))
}

func (r *row) shapePlainly(normals, means, scales *row, size float32) {
	for i := range r {
		r[i] = size * (means[i] + float32(scales[i]*normals[i])) // the conversion forbids a fused multiply-add
	}
}

func (r *row) squaredDistancePlainly(other *row) (sum float32) {
	for i := range r {
		sum += (r[i] - other[i]) * (r[i] - other[i])
	}
	return sum
}

func (r *row) magnitudesPlainly() (sum float32) {
	for _, value := range r {
		sum += max(value, -value)
	}
	return sum
}
