package observe

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/commonweal/swarmweave/internal/allreduce/guard"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/observe/view"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A Suspect is a peer that is suspended, on its way there, or for the organiser to judge.
type Suspect struct {
	Who
	Stage   int    `json:"stage"`
	Offence string `json:"offence"`
	Why     string `json:"why"`
	// SinceStep is the first that it may have harmed, and SuspendedStep the last, or 0 while it is at work.
	SinceStep     uint64 `json:"since_step"`
	SuspendedStep uint64 `json:"suspended_step,omitempty"`
	// MayBeFramedBy is another peer that could have caused most of its alarms. It is not suspended while there is one.
	MayBeFramedBy string `json:"may_be_framed_by,omitempty"`
	id            uint64
	mayBeHonest   bool
}

// suspects lists the newest first.
func (r *Record) suspects() (suspects []Suspect) {
	for stage, g := range r.guards {
		add := func(id uint64, name string, offence pb.Offence, since, suspended uint64, framer string, mayBeHonest bool) {
			suspects = append(suspects, Suspect{whoIs(id, name), stage, view.Offence(offence), guard.Describe(offence), since, suspended, framer, id, mayBeHonest})
		}
		for _, s := range g.GetSuspensions() {
			if !controls.Lifts(r.lastPlan.GetControls(), s) {
				add(s.Id, s.Name, s.Offence, s.SinceStep, s.Step, "", false)
			}
		}
		for _, record := range g.GetRecords() {
			if guard.IsSuspect(record) {
				offence, since := guard.Suspicion(record)
				add(record.Id, cmp.Or(r.peers[record.Id], &Peer{}).Name, offence, since, 0, r.framerOf(record), !guard.IsAlarming(record))
			}
		}
	}
	slices.SortStableFunc(suspects, func(a, b Suspect) int { return cmp.Compare(b.SinceStep, a.SinceStep) })
	return suspects
}

func (r *Record) framerOf(record *pb.Guard_Record) string {
	if id := guard.MainCause(record); id != 0 {
		return r.nameOf(id)
	}
	return ""
}

// harms says why the guard or a replay has paused the run, until the organiser resumes it.
func (r *Record) harms() []string {
	harm, what := r.glance.GetHarm(), "loss"
	if harm == nil {
		return nil
	}
	if harm.AstrayStage != nil {
		return []string{fmt.Sprintf("The run is paused: two machines have replayed stage %d, and found that step %d was computed on wrong weights, as later ones may have been, and earlier ones if those machines sent no sketch with `catch_up`. "+
			"Their gradients are in the model. Put out that step's member, which `swarmweave receipts` names, with `swarmweave revoke`. Then %s, or keep those steps, and run `swarmweave resume`.",
			*harm.AstrayStage, harm.GoodStep+1, r.wayBackTo(harm.GoodStep))}
	}
	if harm.IsOfNorms {
		what = "gradients' norm, which stands in as the trainers tell no loss,"
	}
	var causes []string
	if len(harm.Suspects) > 0 {
		causes = append(causes, "with "+r.nameSome(harm.Suspects, "other suspect")+" counting in full")
	}
	if len(harm.Dominant) > 0 {
		causes = append(causes, "with most of a stage's work done by "+r.nameSome(harm.Dominant, "other peer")+", which the rest do too little to check")
	}
	var held string
	if harm.GoodStep < harm.RisenSince {
		held = fmt.Sprintf(" All from step %d on is held against a suspect. If none is at fault, a checkpoint up to step %d will do.", harm.GoodStep+1, harm.RisenSince)
	}
	return []string{fmt.Sprintf("The guard has paused the run: the %s has kept rising since step %d, from %.4g to %.4g, %s. "+
		"Put out whoever is at fault with `swarmweave revoke`, or else lower the learning rate. Then %s, and run `swarmweave resume`.%s",
		what, cmp.Or(harm.RisenSince, harm.GoodStep), harm.From, harm.To, strings.Join(causes, ", and "), r.wayBackTo(harm.GoodStep), held)}
}

func (r *Record) nameSome(ids []uint64, other string) string {
	const mostNamed = 5
	var names []string
	for _, id := range ids[:min(len(ids), mostNamed)] {
		names = append(names, r.nameOf(id))
	}
	if more := len(ids) - len(names); more > 0 {
		names = append(names, counted(more, other))
	}
	return strings.Join(names, " and ")
}

func (r *Record) nameOf(id uint64) string {
	who := whoIs(id, cmp.Or(r.peers[id], &Peer{}).Name)
	return cmp.Or(who.Name, who.ID)
}

// accusations are a strain for a while. An older suspension is only a remark, as no step suffers for it.
func (r *Record) accusations(suspects []Suspect) (strains, remarks []string) {
	const mostNamed, newsForSteps = 5, 100
	unnamed := 0
	for _, s := range suspects {
		name := cmp.Or(s.Name, s.ID)
		switch {
		case len(strains) == mostNamed || (s.SuspendedStep > 0 && s.SuspendedStep+newsForSteps < r.lastStep(s.Stage)):
			unnamed++
		case s.SuspendedStep > 0:
			strains = append(strains, fmt.Sprintf("%s is suspended since step %d, as %s. Use `swarmweave reinstate` once that is mended, or `swarmweave revoke`.",
				name, s.SuspendedStep, s.Why))
		case s.mayBeHonest:
			strains = append(strains, fmt.Sprintf("%s is a suspect since step %d, as %s. It counts in full, since honest work on other data can look the same: "+
				"if that is not the cause, use `swarmweave revoke`.", name, s.SinceStep, s.Why))
		case s.MayBeFramedBy != "":
			strains = append(strains, fmt.Sprintf("%s is a suspect since step %d, as %s. It is not suspended while what %s sends it may be the cause: "+
				"find out which of them is at fault, and use `swarmweave revoke`.", name, s.SinceStep, s.Why, s.MayBeFramedBy))
		default:
			strains = append(strains, fmt.Sprintf("%s is a suspect since step %d, as %s. It is suspended if that goes on.", name, s.SinceStep, s.Why))
		}
	}
	if unnamed > 0 {
		remarks = append(remarks, fmt.Sprintf("`swarmweave peers` lists %s that are suspended or suspect.", counted(unnamed, "more peer")))
	}
	return strains, remarks
}

// measure notes what a receipt says of a member's gradient.
func (p *Peer) measure(member *pb.Receipt_Member, agreement *float32) {
	if p.Counted = 0; member.ClaimedWeight > 0 {
		p.Counted = float32(member.Weight / member.ClaimedWeight)
	}
	p.Size, p.Agreement = member.Size, agreement
}

// remarkOnConduct comes before any other remark.
func (r *Record) remarkOnConduct() {
	for _, p := range r.peers {
		if p.State == Member && p.Counted > 0 {
			p.Remark = fmt.Sprintf("its last gradient counted for %.2g%% of the weight that it claimed", 100*p.Counted)
		}
	}
	for _, s := range r.suspects() {
		if p := r.peer(s.id, s.Name); s.SuspendedStep > 0 {
			p.State, p.Remark = Suspended, fmt.Sprintf("since step %d, as %s", s.SuspendedStep, s.Why)
		} else if p.State == Member {
			p.Remark = "it is a suspect, as " + s.Why
		}
	}
}

// Measures are the extremes among a round's gradients.
type Measures struct {
	LargestSize    float32 `json:"largest_size"`
	LeastAgreement float32 `json:"least_agreement"`
	WeighedDown    int     `json:"weighed_down"`
}

// measuresIn is nil unless owners have measured some member.
func measuresIn(receipt *pb.Receipt) *Measures {
	m, isMeasured := &Measures{LeastAgreement: 1}, false
	for _, member := range receipt.Members {
		if m.LargestSize = max(m.LargestSize, member.Size); member.Agreement != nil {
			m.LeastAgreement, isMeasured = min(m.LeastAgreement, *member.Agreement), true
		}
		if member.ClaimedWeight > 0 {
			m.WeighedDown++
		}
	}
	if !isMeasured {
		return nil
	}
	return m
}
