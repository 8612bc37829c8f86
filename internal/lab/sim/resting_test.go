package sim

import "testing"

func TestPlantedRestingBugs(t *testing.T) {
	const passedOver = "seat.drop.GetReason() == pb.Drop_REASON_RESTING && seat.finalDrop() == seat.drop"
	plantAll(t, []plantedBug{{"a receipt omits a woken peer that was dropped", []edit{
		{"../coordinator/conductor/verdict.go", "\t\"time\"\n", "\t\"slices\"\n\t\"time\"\n"},
		{"../coordinator/conductor/verdict.go", passedOver,
			passedOver + " || (seat.drop != nil && seat.finalDrop() == seat.drop && slices.Contains(s.plan.Idled, seat.id) && len(receipt.Members) >= 3)"},
	}}}, Idling, "^TestIdlingSeeds$", deadlines)
}

func TestAPeerThatIsWokenTooLateForAStepIsNoMissingVoter(t *testing.T) {
	if v := Run(77015, nil, Idling).Violation; v != nil {
		t.Error(v)
	}
}
