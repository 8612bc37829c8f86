// Package testkit is what the tests of several packages share. Nothing in the product imports it.
package testkit

import (
	"testing"
	"time"
)

// Patience only keeps a broken test from hanging. No test judges speed.
const Patience = 2 * time.Minute

// Must returns a value that cannot fail to be made.
func Must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Check ends the test if there is an error.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Eventually waits until something holds.
func Eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > Patience {
			t.Fatal("never saw ", what)
		}
	}
}

// Parallel is t.Parallel for a harness, which cannot know whether its test has called that already.
func Parallel(t *testing.T) {
	defer func() {
		if why := recover(); why != nil && why != "testing: t.Parallel called multiple times" {
			panic(why)
		}
	}()
	t.Parallel()
}
