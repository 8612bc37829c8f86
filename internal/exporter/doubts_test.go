package exporter_test

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/exporter"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/archivestore"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAModelThatIsDoubtedOrLacksAPromisedAuditIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		footing               *pb.Footing
		isAudited, isObjected bool
		isDisputed, isRewound bool
		refusal               string
	}{
		"no script":                  {},
		"not audited yet":            {footing: &pb.Footing{Promised: true}, refusal: "has yet to bear it out"},
		"audited":                    {footing: &pb.Footing{Promised: true}, isAudited: true},
		"audited after a gap":        {footing: &pb.Footing{Promised: true, MissedStep: 24}, isAudited: true, refusal: "--trust-step 24"},
		"audited, and found astray":  {footing: &pb.Footing{Promised: true, AstrayStep: 19}, isAudited: true, refusal: "step 19 was computed on wrong weights"},
		"objected to":                {isObjected: true, refusal: "other weights"},
		"borne out by a mended one":  {footing: &pb.Footing{Promised: true}, isAudited: true, isObjected: true},
		"objected to by another":     {isDisputed: true, refusal: "all after step 16 is in doubt"},
		"objected to, then given up": {isObjected: true, isDisputed: true, isRewound: true},
	} {
		t.Run(name, func(t *testing.T) {
			a := newArchive(t)
			a.checkpoint(16)
			theirs := a.checkpointBy(pb.Checkpoint_BASIS_TWO_KEYS, 32)
			if c.isAudited {
				c.footing.Audited = theirs
			}
			if testkit.Check(t, a.Store.SetFooting(0, c.footing)); c.isObjected {
				testkit.Check(t, a.Store.Objections().Put(theirs))
			}
			if c.isDisputed {
				a.disputes = []*pb.Checkpoints_Dispute{{Step: 32, BorneOutStep: 16}}
			}
			if c.isRewound {
				a.last.Rollbacks = []*pb.Rollback{{ToStep: 16, AtStep: 40}}
			}
			model, verdict, err := exporter.Choose(t.Context(), a.Store, archivestore.Choice{}, a.Ledger)
			testkit.Check(t, err)
			defer model.Close()
			if err = exporter.Refusal(model, verdict); (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
				t.Errorf("for step %d the refusal is %v, want %q", model.Step, err, c.refusal)
			}
		})
	}
}

func TestTheCheckpointThatALateArchiveBeginsWithVouchesForNoEarlierOne(t *testing.T) {
	a := newArchive(t)
	a.checkpointBy(pb.Checkpoint_BASIS_TWO_KEYS, 16)
	begun := a.checkpointBy(pb.Checkpoint_BASIS_TWO_KEYS, 32)
	testkit.Check(t, a.Store.SetFooting(0, &pb.Footing{Promised: true, Trusted: begun, UnauditedStep: 32, MissedStep: 32}))
	model, err := a.Store.Choose(archivestore.Choice{})
	if model.Close(); err == nil || !strings.Contains(err.Error(), "--trust-step 32") {
		t.Errorf("it would export step %d (%v)", model.Step, err)
	}
}

func TestAnExportIsNotPublishedOnceAnotherArchiveDisputesIt(t *testing.T) {
	a := newArchive(t)
	a.checkpointBy(pb.Checkpoint_BASIS_TWO_KEYS, 32)
	testkit.Check(t, a.Export(t.Context(), a.now, 32))
	a.disputes = []*pb.Checkpoints_Dispute{{Step: 48, BorneOutStep: 16}}
	if err := a.Deliver(t.Context(), a.now); err == nil || len(a.published) > 0 {
		t.Errorf("it has published %v (%v)", a.published, err)
	}
}

func TestNoModelLeavesTheRunThatHasStepsOfAnUnansweredHarm(t *testing.T) {
	for why, harm := range map[string]*pb.Harm{
		"the guard has paused": {Step: 40, GoodStep: 20},
		"on wrong weights":     {Step: 32, GoodStep: 20, AstrayStage: new(uint32(0))},
	} {
		a := newArchive(t)
		a.checkpointBy(pb.Checkpoint_BASIS_TWO_KEYS, 16)
		a.checkpointBy(pb.Checkpoint_BASIS_TWO_KEYS, 32)
		testkit.Check(t, a.Export(t.Context(), a.now, 32))
		a.disputes = checkpoint.Disputes(nil, harm, 1)
		if err := a.Deliver(t.Context(), a.now); err == nil || len(a.published) > 0 {
			t.Errorf("it has published %v (%v)", a.published, err)
		}
		for step, want := range map[uint64]uint64{0: 16, 32: 32} {
			model, verdict, err := exporter.Choose(t.Context(), a.Store, archivestore.Choice{Step: step}, a.Ledger)
			testkit.Check(t, err)
			model.Close()
			if said := fmt.Sprint(exporter.Refusal(model, verdict)); model.Step != want || !strings.Contains(said, why) {
				t.Errorf("asked for step %d, it takes %d and says %s", step, model.Step, said)
			}
		}
	}
}

func TestAHarmThatTheFolderTellsOfStandsWithoutACoordinator(t *testing.T) {
	a := newArchive(t)
	a.checkpointBy(pb.Checkpoint_BASIS_TWO_KEYS, 16)
	a.checkpointBy(pb.Checkpoint_BASIS_TWO_KEYS, 32)
	testkit.Check(t, a.Store.Receipts().Put(&pb.Receipt{Step: 41, Guard: &pb.Guard{Harm: &pb.Harm{Step: 40, GoodStep: 20}}}))
	a.outage = os.ErrDeadlineExceeded
	model, verdict, err := exporter.Choose(t.Context(), a.Store, archivestore.Choice{}, a.Ledger)
	testkit.Check(t, err)
	model.Close()
	if said := fmt.Sprint(exporter.Refusal(model, verdict)); !strings.Contains(said, "all after step 20 is in doubt") {
		t.Errorf("it takes step %d, and says %s", model.Step, said)
	}
}

func TestAModelIsExportedAsSoonAsItsAuditEnds(t *testing.T) {
	a := newArchive(t)
	a.checkpoint(16)
	theirs := a.checkpointBy(pb.Checkpoint_BASIS_TWO_KEYS, 32)
	testkit.Check(t, a.Store.SetFooting(0, &pb.Footing{Promised: true}))
	synctest.Test(t, func(t *testing.T) {
		go a.Exporter.Run(t.Context(), func() uint64 { return 32 })
		time.Sleep(3 * time.Minute)
		testkit.Check(t, a.Store.SetFooting(0, &pb.Footing{Promised: true, Audited: theirs}))
		time.Sleep(3 * time.Second)
	})
	if !slices.Equal(a.published, []string{"32"}) {
		t.Errorf("it has published %v", a.published)
	}
}

func TestDamageToALostStepStopsNoExport(t *testing.T) {
	a := newArchive(t)
	testkit.Check(t, os.Mkdir(a.To, 0o700))
	a.checkpoint(96)
	testkit.Must(a.Store.Snapshots().Files()[0].SetAside(a.Store.Damaged().Snapshots().Dir))
	a.checkpoint(60)
	a.after(0, 60, "kept [] plotted [] published [] stage 0's state of step")
	a.lostStep = 96
	a.after(0, 60, "kept [60] plotted [60] published [60]")

	a.checkpoint(96) // without the ledger, the mended copy tells
	testkit.Must(a.Store.Snapshots().Files()[1].SetAside(a.Store.Lost().Snapshots().Dir))
	model := testkit.Must(a.Store.Choose(archivestore.Choice{}))
	if model.Close(); model.Damage != "" {
		t.Error(model.Damage)
	}
}

func TestALostStepIsNotGivenForTheRunsOwnOfThatNumber(t *testing.T) {
	a := newArchive(t)
	a.checkpoint(48)
	testkit.Must(a.Store.Snapshots().Files()[0].SetAside(a.Store.Lost().Snapshots().Dir))
	a.lostStep = 48
	for _, a.last.Step = range []uint64{47, 48} {
		testkit.Check(t, a.Store.Receipts().Put(a.last))
		for _, a.outage = range []error{nil, os.ErrDeadlineExceeded} {
			model, _, err := exporter.Choose(t.Context(), a.Store, archivestore.Choice{Step: 48}, a.Ledger)
			if model.Close(); (err != nil) != (a.last.Step == 48) {
				t.Errorf("at step %d, with the outage %v, it gives %v", a.last.Step, a.outage, err)
			}
		}
	}
}

func TestDamageHidesNoDoubt(t *testing.T) {
	for _, hasOwn := range []bool{true, false} {
		a := newArchive(t)
		testkit.Check(t, os.MkdirAll(a.Store.Damaged().Snapshots().Dir, 0o700))
		a.checkpointBy(pb.Checkpoint_BASIS_TWO_KEYS, 32)
		testkit.Must(a.Store.Snapshots().Files()[0].SetAside(a.Store.Damaged().Snapshots().Dir))
		if hasOwn {
			a.checkpoint(16)
		}
		last := a.checkpointBy(pb.Checkpoint_BASIS_TWO_KEYS, 64)
		refusal := func(missedStep uint64) error {
			testkit.Check(t, a.Store.SetFooting(0, &pb.Footing{Promised: true, Audited: last, MissedStep: missedStep}))
			model, verdict, err := exporter.Choose(t.Context(), a.Store, archivestore.Choice{}, a.Ledger)
			err = cmp.Or(err, exporter.Refusal(model, verdict))
			model.Close()
			return err
		}
		for _, want := range []string{"--trust-step 48", "add --step 64", "step 32 is damaged"} {
			if err := refusal(48); !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("it says %v, without %q", err, want)
			}
		}
		testkit.Check(t, refusal(0))
	}
}

func TestOneVolunteersStateIsRefusedOnceTheLedgerNoLongerNamesIt(t *testing.T) {
	for basis, isRefused := range map[pb.Checkpoint_Basis]bool{pb.Checkpoint_BASIS_ONCE: true, pb.Checkpoint_BASIS_SINGLE: true, pb.Checkpoint_BASIS_TWO_KEYS: false} {
		a := newArchive(t)
		a.checkpointBy(basis, 16)
		for _, a.unnamed = range [][]uint32{nil, {0}} {
			model, verdict, err := exporter.Choose(t.Context(), a.Store, archivestore.Choice{}, a.Ledger)
			testkit.Check(t, err)
			if err = exporter.Refusal(model, verdict); (err != nil) != (isRefused && a.unnamed != nil) {
				t.Errorf("%v, with the unnamed stages %v: %v", basis, a.unnamed, err)
			}
			model.Close()
		}
	}
}

func TestAnOlderReleasesObjectionReachesBackToItsLastOwnCheckpoint(t *testing.T) {
	a := newArchive(t) // which has no footing
	testkit.Check(t, os.Mkdir(a.Store.ScriptDir(0), 0o700))
	a.checkpoint(16)
	a.checkpointBy(pb.Checkpoint_BASIS_TWO_KEYS, 32)
	testkit.Check(t, a.Store.Objections().Put(a.checkpointBy(pb.Checkpoint_BASIS_TWO_KEYS, 48)))
	model := testkit.Must(a.Store.Choose(archivestore.Choice{}))
	if model.Close(); model.Step != 16 {
		t.Errorf("it takes step %d for sound", model.Step)
	}
}

func TestAnOlderReleasesScriptIsWaitedForThoughItHasNotedNoObjection(t *testing.T) {
	a := newArchive(t)
	testkit.Check(t, os.Mkdir(a.Store.ScriptDir(0), 0o700))
	a.checkpoint(16)
	theirs := a.checkpointBy(pb.Checkpoint_BASIS_SINGLE, 32)
	for footing, isRefused := range map[*pb.Footing]bool{{}: true, {Promised: true, Audited: theirs}: false, {OnlyStored: true}: false} {
		if testkit.Check(t, a.Store.SetFooting(0, footing)); (a.whyNot() != nil) != isRefused {
			t.Errorf("with the footing {%v}, the refusal is %v", footing, a.whyNot())
		}
	}
}

// whyNot is what `export` says of the newest model.
func (a *archive) whyNot() error {
	model, verdict, err := exporter.Choose(a.Context(), a.Store, archivestore.Choice{}, a.Ledger)
	if err != nil {
		return err
	}
	defer model.Close()
	return exporter.Refusal(model, verdict)
}

func TestAProductionRunExportsOnlyWhatTwoMachinesHaveComputed(t *testing.T) {
	for name, c := range map[string]struct {
		basis                pb.Checkpoint_Basis
		computers            int
		isAudited, isRefused bool
	}{
		"two members":                  {basis: pb.Checkpoint_BASIS_TWO_KEYS, computers: 2},
		"an archive and a member":      {basis: pb.Checkpoint_BASIS_ARCHIVE, computers: 2},
		"a member, audited":            {basis: pb.Checkpoint_BASIS_SINGLE, computers: 1, isAudited: true},
		"the organiser's word":         {basis: pb.Checkpoint_BASIS_ACCEPTED, computers: 1},
		"one machine, twice":           {basis: pb.Checkpoint_BASIS_SINGLE, computers: 1, isRefused: true},
		"one machine, once":            {basis: pb.Checkpoint_BASIS_ONCE, computers: 1, isRefused: true},
		"an archive alone, in a trial": {basis: pb.Checkpoint_BASIS_ARCHIVE, computers: 1, isRefused: true},
	} {
		a := newArchive(t)
		a.computers = c.computers
		if file := a.checkpointBy(c.basis, 16); c.isAudited {
			testkit.Check(t, a.Store.SetFooting(0, &pb.Footing{Promised: true, Audited: file}))
		}
		testkit.Check(t, a.whyNot())
		testkit.Check(t, a.Store.SetProduction(true))
		for _, a.outage = range []error{nil, os.ErrDeadlineExceeded} {
			if err := a.whyNot(); strings.Contains(fmt.Sprint(err), "a production run needs two") != c.isRefused {
				t.Errorf("%s, with the outage %v: the refusal is %v", name, a.outage, err)
			}
		}
		a.outage = nil
		_, _ = a.Export(t.Context(), a.now, 16), a.Deliver(t.Context(), a.now)
		if (len(a.published) == 0) != c.isRefused {
			t.Errorf("%s: the schedule has published %v", name, a.published)
		}
	}
}
