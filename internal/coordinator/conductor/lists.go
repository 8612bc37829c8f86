package conductor

// each lists what a function makes of each item.
func each[T, U any](items []T, of func(T) U) []U {
	list := make([]U, len(items))
	for i, item := range items {
		list[i] = of(item)
	}
	return list
}

// those lists the items of a kind.
func those[T any](items []T, is func(T) bool) (list []T) {
	for _, item := range items {
		if is(item) {
			list = append(list, item)
		}
	}
	return list
}
