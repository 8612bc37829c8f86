package sim

import "testing"

func TestADigestThatIsWrongInItsOnlyHoldersFirstReportIsNotCommitted(t *testing.T) {
	t.Parallel()
	if v := Run(703000819, nil, Ties.WithTarget().LookingAhead()).Violation; v != nil {
		t.Error(v)
	}
}
