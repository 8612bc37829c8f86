package vector

// MaxWeight keeps every weighted sum far from overflow.
const MaxWeight = 1e15

// ValidWeight reports whether a contribution may have this weight.
func ValidWeight(weight float64) bool { return weight >= 0 && weight <= MaxWeight }
