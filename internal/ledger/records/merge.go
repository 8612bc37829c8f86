package records

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/commonweal/swarmweave/internal/ledger/wayback"
	"github.com/commonweal/swarmweave/internal/pb"
)

// ownSource is the ledger's shelf as one of a recovery's sources.
func ownSource(s shelf, credence *pb.Credence) (*wayback.Source, error) {
	records := maps.Clone(s)
	for _, key := range credence.Doubt.Displaced {
		delete(records, key)
	}
	controls, err := decode[pb.Controls](s[controlsKey])
	return &wayback.Source{Stamp: credence.Doubt.Stamp, Reached: credence.Doubt.Reached, Credence: credence, Controls: controls, Records: records}, err
}

// merged is the ledger's shelf with the witnessed records of all sources, by the table. It does no I/O. Checkpoints that
// the chosen source lacks stay for now, and the credence lists them.
func merged(before shelf, credence *pb.Credence, ranked []*wayback.Source, choice wayback.Choice, last []*pb.Receipt) (shelf, error) {
	s, plans := maps.Clone(before), newTimeline()
	for _, k := range kindsThat(func(k kind) bool { return k.fate == witnessed }) {
		switch k.merge {
		case latest:
			s.drop(k)
			s.copyKind(k, choice.Base)
		case overlay, union:
			for _, source := range slices.Backward(ranked) {
				if k.merge == union || source.Credence.PardonedBelow == credence.PardonedBelow {
					s.copyKind(k, source)
				}
			}
		case longest:
			s.drop(k)
			for _, source := range ranked {
				if chain := source.Records[k.name]; len(chain) > 0 && bytes.HasPrefix(chain, s[k.name]) {
					s[k.name] = chain
				}
			}
		case timeline:
		}
	}
	credence.Doubt.Displaced = nil
	for _, key := range before.keys(checkpointPrefix) {
		if _, has := s[key]; !has {
			s[key], credence.Doubt.Displaced = before[key], append(credence.Doubt.Displaced, key)
		}
	}
	var err error
	if choice.Controls != choice.Base.Controls {
		err = s.put(controlsKey, choice.Controls)
	}
	for _, source := range ranked {
		err = errors.Join(err, shelf(source.Records).addPlansTo(plans, source.PlansUpTo(credence)))
	}
	plans.Reconcile(last)
	return s, errors.Join(err, s.setPlans(plans), s.markSettled())
}

func (s shelf) copyKind(k kind, from *wayback.Source) {
	for key, value := range from.Records {
		if k.has(key) {
			s[key] = value
		}
	}
}
