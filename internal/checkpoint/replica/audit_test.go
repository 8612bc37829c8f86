package replica_test

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// auditing has an archive that has found the checkpoint of step 16 true.
func auditing(t *testing.T) *rig {
	r := newRig(t, true)
	r.advice.Custodian, r.disk.kept = true, []uint64{16}
	r.want("load 0")
	r.commit(20)
	r.name(16)
	r.want("save 16")
	r.wait(time.Second)
	return r
}

func TestAnObjectionReachesBackToTheLastStepThatWasBorneOut(t *testing.T) {
	r := auditing(t)
	r.commit(50)
	r.nameAs(48, trueWeights(48)+1e4)
	if r.catchUp(); r.standing().Objection.GetBorneOutStep() != 16 || !r.LacksAudit(48) || r.LacksAudit(16) {
		t.Errorf("it reports %v, on the footing %v", r.standing(), r.footing)
	}
}

func TestAnAuditThatAgreesStillNotesAStepOnWrongWeights(t *testing.T) {
	r := auditing(t)
	r.commit(40)
	r.ledger[25].Sketch = sketchOf(2 * trueWeights(24))
	lone := r.name(32)
	lone.Basis, lone.Settled = pb.Checkpoint_BASIS_SINGLE, false
	r.advise()
	r.catchUp()
	if r.wait(time.Second); r.LacksAudit(32) || r.Footing().GetAstrayStep() != 25 {
		t.Errorf("its footing is %v", r.footing)
	}
	r.mandate.TrustedStep = 25
	r.restartArchive()
	if r.catchUp(); r.Footing().GetAstrayStep() != 0 {
		t.Errorf("trusting that step, its footing is %v", r.footing)
	}
}

func TestAMishapInTheReplayThatWasToRuleOneOutIsNoObjection(t *testing.T) {
	r := auditing(t)
	r.slip = 1e4
	r.commit(40)
	for r.name(32); len(r.did) < 2; {
		testkit.Must(r.step())
	}
	r.slip = 2e4
	if r.want("save 32, load 16, save 32, load 16, save 32"); r.standing().Objection != nil {
		t.Errorf("its objection is %v", r.standing().Objection)
	}
}

func TestAnArchiveAuditsALastCheckpointWhoseStepItHadNotSaved(t *testing.T) {
	r := auditing(t)
	r.name(20)
	r.want("again 16, save 20")
	if r.wait(time.Second); r.LacksAudit(20) {
		t.Errorf("its footing is %v", r.footing)
	}
}

func TestAMissedAuditStandsUntilTheOrganiserTrustsThatStep(t *testing.T) {
	r := auditing(t)
	r.lose(21)
	r.commit(66)
	r.name(48)
	r.name(64)
	_ = r.tryToCatchUp() // it first says that it is stuck
	r.want("load 64")
	for _, trusted := range []uint64{0, 63, 64} {
		r.mandate.TrustedStep = trusted
		r.restartArchive()
		if r.catchUp(); r.LacksAudit(64) != (trusted < 64) {
			t.Errorf("trusting step %d, its footing is %v", trusted, r.footing)
		}
	}
}

func TestTheSilenceOfAllVolunteersDoesNotEndAnAudit(t *testing.T) {
	r := auditing(t)
	custodians := r.advice.Custodians
	r.advice.Custodians, r.loses = nil, func(uint64, wire.Frame) bool { return true }
	r.commit(66)
	r.nameAs(64, trueWeights(64)+1e4)
	for range 3 {
		_ = r.tryToCatchUp() // it says that it is stuck
	}
	r.advice.Custodians = custodians
	r.lose(1000)
	if r.catchUp(); r.standing().Objection == nil {
		t.Errorf("it has done %q", r.did)
	}
}

func TestOnlyAnOlderReleasesStepIsComparedByItsTensors(t *testing.T) {
	for _, inherited := range []uint64{31, 32} {
		r := auditing(t)
		r.commit(40)
		for _, receipt := range r.ledger {
			receipt.InheritedStep = &inherited
		}
		r.nameAs(32, trueWeights(32)+1)
		r.catchUp()
		if r.wait(time.Second); r.compared.IsInherited != (inherited == 32) {
			t.Errorf("after an upgrade at step %d, the comparison is %+v", inherited, r.compared)
		}
	}
}

func TestALateArchiveDoesNotPassOffWhatItFindsAsAudited(t *testing.T) {
	for _, hadNoScript := range []bool{false, true} {
		r := newRig(t, true)
		r.advice.Custodian, r.mandate.HasScript = true, !hadNoScript
		r.restartArchive()
		r.commit(66)
		r.lose(1)
		r.name(48)
		r.name(64)
		r.mandate.HasScript = true
		r.restartArchive()
		_ = r.tryToCatchUp() // it may first say that it is stuck
		if r.at.GetStep() < 48 {
			t.Fatalf("it stands at %v", r.at)
		}
		if exports := !r.LacksAudit(48) && !r.LacksAudit(64); exports != hadNoScript {
			t.Errorf("it would export the volunteers' word: %v, on the footing %v", exports, r.footing)
		}
		r.mandate.TrustedStep = 64
		r.restartArchive()
		if r.catchUp(); r.LacksAudit(64) {
			t.Errorf("the organiser's word leaves the footing %v", r.footing)
		}
	}
}
