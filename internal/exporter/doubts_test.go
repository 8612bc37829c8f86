package exporter_test

import (
	"strings"
	"testing"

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

func TestAnExportIsNotPublishedOnceAnotherArchiveDisputesIt(t *testing.T) {
	a := newArchive(t)
	a.checkpointBy(pb.Checkpoint_BASIS_TWO_KEYS, 32)
	testkit.Check(t, a.Export(t.Context(), a.now, 32))
	a.disputes = []*pb.Checkpoints_Dispute{{Step: 48, BorneOutStep: 16}}
	if err := a.Deliver(t.Context(), a.now); err == nil || len(a.published) > 0 {
		t.Errorf("it has published %v (%v)", a.published, err)
	}
}
