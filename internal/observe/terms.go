package observe

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
)

// Terms say what may rest on one machine.
type Terms struct {
	// Name is "production", "trial", or "earlier" for a run that has kept an earlier release's.
	Name string `json:"name"`
	Text string `json:"text"`
}

// DescribeTerms takes the organiser's latest controls, which may be nil.
func DescribeTerms(run *pb.Settings, latest *pb.Controls) Terms {
	const risk = "a step, a receipt or an export may rest on one machine. `swarmweave set --production` ends that."
	switch terms := controls.Terms(run, latest); {
	case terms == pb.Terms_TERMS_TRIAL:
		return Terms{"trial", "This run is a trial: " + risk}
	case terms == pb.Terms_TERMS_EARLIER:
		return Terms{"earlier", "This run keeps the terms of the release that made it, which are a trial's: " + risk}
	case run.Coordinators <= 1:
		return Terms{"production", "This run is in production. " + controls.LoneCoordinator + " " + controls.MoreCoordinators}
	}
	return Terms{"production", "This run is in production."}
}

// WithSharedKey is for a run whose own key signs its code, as only a trial's should.
func (t Terms) WithSharedKey() Terms {
	if t.Name == "production" {
		t.Text += " Its coordinators and backups can sign code: `swarmweave rekey` moves that key out."
	}
	return t
}

// Qualify adds what a production run cannot keep, by its stages' last steps.
func (r *Record) Qualify(t Terms) Terms {
	if t.Name == "production" && slices.ContainsFunc(r.latest, func(round *Round) bool { return round != nil && round.isUnsketched }) {
		t.Text += " Its trainers send no sketches, so a step can count work on wrong weights: see docs/local-api.md."
	}
	return t
}
