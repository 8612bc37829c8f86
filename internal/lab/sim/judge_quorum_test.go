package sim

import "testing"

func TestAnOvertakenReportEndsNoSilence(t *testing.T) {
	t.Parallel()
	if v := Run(471000033, nil, Archiving).Violation; v != nil {
		t.Error(v)
	}
}
