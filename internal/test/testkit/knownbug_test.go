package testkit

import "testing"

func TestOnlyTheExpectedFailureIsNoSurprise(t *testing.T) {
	if err := surprise(true, "step 3 is lost", "is lost"); err != nil {
		t.Error(err)
	}
	if surprise(false, "step 3 is lost", "is lost") == nil {
		t.Error("a test that passes is taken for an expected failure")
	}
	if surprise(true, "no port is free", "is lost") == nil {
		t.Error("another failure is taken for the expected one")
	}
}

func TestAMarkedTestRunsAndMayFail(t *testing.T) {
	t.Run("a (marked) case", func(t *testing.T) {
		KnownBug(t, "example", "made to fail")
		t.Fatal("made to fail")
	})
}
