// Package assert states what a pure core assumes of its caller. Nothing that a peer sends may decide an assertion.
package assert

// That panics unless an assumption holds. A leader that goes on from a broken one might decide wrongly, and its successor starts afresh.
func That(holds bool, assumption string) {
	if !holds {
		panic("it was assumed that " + assumption)
	}
}
