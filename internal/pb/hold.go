package pb

// Covers reports whether a hold is about hand-ins of some weight. A nil hold is about none.
func (h *Hold) Covers(weight float64) bool { return h != nil && (h.AnyWeight || !(weight > 0)) }
