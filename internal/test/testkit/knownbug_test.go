package testkit

import "testing"

func TestOnlyTheExpectedFailureIsNoSurprise(t *testing.T) {
	if err := surprise(true, "step 3 is lost", "is lost"); err != nil {
		t.Error(err)
	}
	const expected = "    a_test.go:3: step 3 is lost\n    a_test.go:9: time=noon level=WARN\n"
	if err := surprise(true, expected, "is lost"); err != nil {
		t.Error(err)
	}
	for _, more := range []string{"    a_test.go:5: the average is wrong", "panic: nil map", "WARNING: DATA RACE"} {
		if surprise(true, expected+more, "is lost") == nil {
			t.Errorf("%q passes beside the expected failure", more)
		}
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
