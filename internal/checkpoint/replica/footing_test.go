package replica_test

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAnArchiveThatCannotAuditSaysSoInEveryLifeUntilThatStepIsGivenUp(t *testing.T) {
	r := newRig(t, true)
	r.advice.Custodian = true
	r.want("load 0")
	r.commit(20)
	audited := r.name(16)
	r.want("save 16")
	if r.wait(20 * beat); r.standing().UnauditedStep != 0 || r.AuditedStep() != 16 {
		t.Fatalf("after an audit, its footing is %v", r.footing)
	}

	r.lose(21)
	r.commit(66)
	r.name(48)
	r.name(64)
	r.advice.Appointment = &pb.Appointment{Attempt: 1, Step: 66}
	if r.tryToCatchUp() == nil {
		t.Fatal("it gives its own state up without a word")
	}
	r.want("load 64, save 66")
	r.restartArchive()
	if r.want("load 66"); r.standing().UnauditedStep != 64 || r.AuditedStep() != 16 {
		t.Errorf("it reports %v, on the footing %v", r.standing(), r.footing)
	}

	r.advice.Rollbacks, r.advice.Checkpoints = []*pb.Rollback{{ToStep: 16, AtStep: 67}}, []*pb.Named{audited}
	if r.advise(); r.standing().UnauditedStep != 0 {
		t.Error("a rewind leaves the mark")
	}
}

func TestARestartedArchiveGoesOnFromACheckpointThatItHasAudited(t *testing.T) {
	r := newRig(t, true)
	r.advice.Custodian = true
	r.commit(50)
	audited := r.name(16).Source.Snapshot
	r.name(48).Basis = pb.Checkpoint_BASIS_ARCHIVE // another's
	r.footing = &pb.Footing{Trusted: audited, AuditedStep: 16}
	r.restartArchive()
	if r.catchUp(); r.did[0] != "load 16" || r.standing().UnauditedStep != 0 {
		t.Errorf("it did %v, and its footing is %v", r.did, r.footing)
	}
}

func TestASecondLateArchiveInheritsTheAuditThatTheFirstHasMissed(t *testing.T) {
	r := newRig(t, true)
	r.advice.Custodian, r.mandate.HasScript = true, true
	r.commit(66)
	r.lose(1)
	for _, firsts := range []*pb.Named{r.name(48), r.name(64)} {
		firsts.Basis, firsts.UnauditedStep = pb.Checkpoint_BASIS_ARCHIVE, 32
	}
	for life, trusted := range []uint64{0, 32, 0} {
		r.mandate.TrustedStep = trusted
		r.restartArchive()
		_ = r.tryToCatchUp() // it may first say that it is stuck
		if r.at.GetStep() != 66 || r.LacksAudit(64) != (life == 0) {
			t.Errorf("in life %d it stands at %v, on the footing %v", life, r.at, r.footing)
		}
	}
}

func TestALifeWithoutItsScriptPardonsNoAuditThatAnArchiveHasMissed(t *testing.T) {
	r := newRig(t, true)
	r.commit(66)
	r.footing = &pb.Footing{Promised: true, Begun: true, UnauditedStep: 32, MissedStep: 32}
	for _, hasScript := range []bool{false, true} {
		r.mandate.HasScript = hasScript
		r.restartArchive()
		if r.wait(beat); r.footing.MissedStep != 32 || r.footing.Promised != hasScript {
			t.Errorf("with a script (%v), its footing is %v", hasScript, r.footing)
		}
	}
}

func TestTrustingOneMissedAuditCoversNoLaterOne(t *testing.T) {
	r := auditing(t)
	for _, step := range []uint64{64, 128} {
		r.lose(step - 43)
		r.commit(step + 2)
		r.name(step - 16)
		r.name(step)
		_ = r.tryToCatchUp() // it first says that it is stuck
		r.catchUp()
	}
	for _, trusted := range []uint64{64, 128} {
		r.mandate.TrustedStep = trusted
		r.restartArchive()
		if r.catchUp(); r.LacksAudit(128) != (trusted < 128) || r.standing().UnauditedStep != 128 {
			t.Errorf("trusting step %d, its footing is %v", trusted, r.footing)
		}
	}
}
