//go:build !amd64

package history

func (r *row) shape(normals, means, scales *row, size float32) {
	r.shapePlainly(normals, means, scales, size)
}

func (r *row) squaredDistance(other *row) float32 { return r.squaredDistancePlainly(other) }
func (r *row) magnitudes() float32                { return r.magnitudesPlainly() }
