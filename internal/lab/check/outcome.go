package check

import (
	"maps"
	"reflect"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/trainer"
)

// Promise 1: a round has one outcome, and if it commits, every member gets the same average of the
// recorded contributions, each counted once.

func (r *round) checkOneOutcome() {
	if len(r.sightings) == 0 {
		return
	}
	first, stored := r.sightings[0].Name, map[string]bool{}
	for _, e := range r.sightings {
		if r.receipt != nil && !sameReceipt(e.Receipt, asShown(r.receipt, e)) {
			r.violate(TwoOutcomes, "%s has another receipt than %s", e.Name, first)
		}
		if e.Kind == history.LedgerReceipt {
			stored[e.Name] = true
		}
	}
	if len(r.ledgers) == 0 {
		r.violate(LostReceipt, "%s has a receipt, but no coordinator showed a ledger", first)
	}
	for _, coordinator := range slices.Sorted(maps.Keys(r.ledgers)) {
		if !stored[coordinator] {
			r.violate(LostReceipt, "%s has a receipt that the ledger of %s lacks", first, coordinator)
		}
	}
}

// asShown leaves out of a receipt what the excerpt in an event does, but for anything that it says of that peer.
func asShown(whole *trainer.Receipt, e history.Event) *trainer.Receipt {
	if !e.Receipt.Excerpt {
		return whole
	}
	shown := *whole
	shown.Members = among(whole.Members, e.Receipt.Members, func(m trainer.Member) bool { return m.ID == e.ID })
	shown.Dropped = among(whole.Dropped, e.Receipt.Dropped, func(d trainer.Drop) bool { return d.ID == e.ID })
	none := func(trainer.Slice) bool { return false }
	shown.Slices, shown.FirstSlices = among(whole.Slices, e.Receipt.Slices, none), among(whole.FirstSlices, e.Receipt.FirstSlices, none)
	return &shown
}

func among[T any](all, shown []T, isOwn func(T) bool) (kept []T) {
	for _, entry := range all {
		if isOwn(entry) || slices.ContainsFunc(shown, func(other T) bool { return reflect.DeepEqual(entry, other) }) {
			kept = append(kept, entry)
		}
	}
	return kept
}

func sameReceipt(a, b *trainer.Receipt) bool {
	return a == b || a.Plan == b.Plan && a.Attempt == b.Attempt && a.Epoch == b.Epoch && a.Values == b.Values && a.Count == b.Count && a.Weight == b.Weight &&
		a.Digest == b.Digest && a.Aborted == b.Aborted && a.ElapsedS == b.ElapsedS &&
		a.ResultBits == b.ResultBits && a.ResultRate == b.ResultRate && reflect.DeepEqual(a.Exact, b.Exact) &&
		reflect.DeepEqual(a.Members, b.Members) && slices.Equal(a.Dropped, b.Dropped) && slices.Equal(a.Suspended, b.Suspended) &&
		slices.Equal(a.Slices, b.Slices) && slices.Equal(a.FirstSlices, b.FirstSlices)
}

func (r *round) checkReplies() {
	for _, p := range r.sortedParts() {
		for _, reply := range p.replies {
			r.checkReply(p, reply)
		}
	}
}

func (r *round) checkReply(p *part, e history.Event) {
	if e.Receipt == nil {
		if e.Code == "" || e.Code == trainer.CodeDropped || e.Code == trainer.CodeAborted || e.ResultHash != "" {
			r.violate(WrongReply, "%s was told an outcome without its receipt", e.Name)
		}
		return
	}
	i := slices.IndexFunc(e.Receipt.Members, func(m trainer.Member) bool { return m.ID == e.ID })
	aborted, succeeded := e.Receipt.Aborted != "", e.Code == ""
	switch {
	case e.Receipt.Step != r.step || e.Receipt.Stage != r.stage:
		r.violate(WrongReply, "%s got the receipt of step %d, stage %d", e.Name, e.Receipt.Step, e.Receipt.Stage)
	case aborted && (succeeded || e.ResultHash != ""):
		r.violate(WrongReply, "%s got a result, but the round aborted", e.Name)
	case !aborted && e.Code == trainer.CodeAborted:
		r.violate(WrongReply, "%s was told that the round aborted, but it committed", e.Name)
	case succeeded && e.ResultHash == "":
		r.violate(WrongResult, "%s was told of a result that it could not read", e.Name)
	case e.Op != trainer.OpAverage:
	case succeeded && i < 0:
		r.violate(NotTold, "%s was told that its hand-in counted, but it is no member", e.Name)
	case succeeded && e.HandIn != e.Receipt.Members[i].HandIn:
		r.violate(WrongReply, "%s was told that hand-in %s counted, but %s did", e.Name, e.HandIn, e.Receipt.Members[i].HandIn)
	case e.Code == trainer.CodeDropped && !aborted && i >= 0 && len(distinct(p.handIns)) == 1:
		r.violate(WrongReply, "%s was told that it was dropped, but it is a member", e.Name)
	}
}

func (r *round) checkAverage() {
	inputs := r.findInputs()
	if inputs == nil {
		return
	}
	if !slices.ContainsFunc(inputs, func(in input) bool { return in.weight > 0 }) {
		r.violate(WrongResult, "the round committed, but no member has a weight above 0")
		return
	}
	var extra *trainer.Span // by the scenario, so that no receipt excuses itself
	if r.Work.ExtraFrom > 0 {
		extra = &trainer.Span{From: r.Work.ExtraFrom, To: r.Work.Values()}
	}
	if !reflect.DeepEqual(r.receipt.Exact, extra) {
		r.violate(WrongResult, "the receipt calls %v exact, and the extra values are %v", r.receipt.Exact, extra)
	}
	var digest, hash string
	if r.Work.IsLossy() {
		var err error
		if digest, hash, err = r.codedAverage(inputs); err != nil {
			r.violate(WrongResult, "the receipt fixes no result: %v", err)
			return
		}
	} else {
		digest, hash = r.average(inputs)
	}
	r.resultHash = hash
	if r.receipt.Digest != digest {
		r.violate(WrongResult, "the receipt has the digest %s, but its inputs give %s", r.receipt.Digest, digest)
	}
	var wrong []string
	for _, p := range r.sortedParts() {
		if slices.ContainsFunc(p.replies, func(e history.Event) bool { return e.ResultHash != "" && e.ResultHash != hash }) {
			wrong = append(wrong, p.Name)
		}
	}
	if len(wrong) > 0 {
		r.violate(WrongResult, "%s read other bytes than the receipt and its inputs give", scenario.Some(wrong))
	}
}

// findInputs returns what each member's trainer sent, or nil if the receipt names something else.
func (r *round) findInputs() []input {
	seen := map[string]bool{}
	for _, m := range r.receipt.Members {
		if seen[m.ID] || m.Weight > 0 && seen["hand-in "+m.HandIn] {
			r.violate(CountedTwice, "%s is counted again, with hand-in %s", m.Name, m.HandIn)
		}
		seen[m.ID], seen["hand-in "+m.HandIn] = true, true
		for i, c := range m.Contributions {
			if slices.ContainsFunc(m.Contributions[:i], func(earlier trainer.Contribution) bool { return earlier.Serial == c.Serial }) {
				r.violate(CountedTwice, "%s is counted again, with its contribution %d", m.Name, c.Serial)
			}
		}
	}
	inputs := []input{}
	for _, m := range r.receipt.Members {
		folded := r.handInsOf(m)
		if isIdle := r.repairs && m.Weight == 0; !isIdle && (folded == nil || !r.names(m, folded)) { // it need not hand in nothing
			r.violate(FalseMember, "%s is counted with hand-in %s and weight %v, but its trainer sent no such valid vector",
				m.Name, m.HandIn, m.Weight)
			continue
		}
		inputs = append(inputs, input{folded: folded, weight: m.Weight, group: m.Group})
	}
	if len(inputs) < len(r.receipt.Members) {
		return nil
	}
	return inputs
}

// distinct leaves out the hand-ins that only repeat the one before.
func distinct(handIns []history.Event) []history.Event {
	return slices.CompactFunc(slices.Clone(handIns), func(a, b history.Event) bool { return a.Seed == b.Seed })
}

// valid reports whether a hand-in deserves to count. With a weight of 0 the input is not even read.
func valid(handIn history.Event) bool {
	return handIn.Weight == 0 || handIn.Weight > 0 && !handIn.Poisoned
}

func (r *round) checkDelivery() {
	for _, p := range r.eligible {
		if p.member && p.heldS == never && !r.losesItsLink(p) {
			r.violate(MissingResult, "%s is an eligible member, but never got the average", p.Name)
		}
	}
}

// losesItsLink reports whether a member's link fails for good while it may still be downloading. That leaves it
// eligible, but with no way to the result.
func (r *round) losesItsLink(p *part) bool {
	works := func(from span) bool { return r.downloadS(r.linkAt(p.Peer, from.fromS)) <= r.Work.DeadlineS }
	rest := span{min(r.window(p).toS, r.endS), r.endS}
	return !works(rest) && !slices.ContainsFunc(pieces(rest, spansOf(r.faultsOn[p.Name])), works)
}
