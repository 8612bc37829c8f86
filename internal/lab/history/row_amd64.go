package history

import "golang.org/x/sys/cpu"

//go:noescape
func shapeAVX2(r, normals, means, scales *row, size float32, bytes int)

//go:noescape
func squaredDistanceAVX2(r, other *row, bytes int) float32

//go:noescape
func magnitudesAVX2(r *row, bytes int) float32

func (r *row) shape(normals, means, scales *row, size float32) {
	if cpu.X86.HasAVX2 {
		shapeAVX2(r, normals, means, scales, size, rowBytes)
	} else {
		r.shapePlainly(normals, means, scales, size)
	}
}

func (r *row) squaredDistance(other *row) float32 {
	if cpu.X86.HasAVX2 {
		return squaredDistanceAVX2(r, other, rowBytes)
	}
	return r.squaredDistancePlainly(other)
}

func (r *row) magnitudes() float32 {
	if cpu.X86.HasAVX2 {
		return magnitudesAVX2(r, rowBytes)
	}
	return r.magnitudesPlainly()
}
