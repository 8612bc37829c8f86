package guard

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// What a peer gives out rests on what others have sent it, and nothing shows which end of a link has lied. So every alarm
// names the other keys that could each have caused it. Nobody is suspended while one key could have caused most.

// A record keeps the keys that are behind the most charges.
const mostCauses = 16

func charge(record *pb.Guard_Record, causes []uint64) {
	record.Charges++
	causes = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(causes))), func(id uint64) bool { return id == 0 })
	for _, id := range causes {
		i := slices.IndexFunc(record.Causes, func(c *pb.Guard_Cause) bool { return c.Id == id })
		if i < 0 {
			i, record.Causes = len(record.Causes), append(record.Causes, &pb.Guard_Cause{Id: id})
		}
		record.Causes[i].Charges++
	}
	slices.SortStableFunc(record.Causes, func(a, b *pb.Guard_Cause) int { return cmp.Compare(b.Charges, a.Charges) })
	record.Causes = record.Causes[:min(len(record.Causes), max(mostCauses, len(causes)))]
}

// voiceOn is the person as whom a key bears witness against a peer. That peer's own person has no reason to frame it, so each of
// their machines speaks for itself.
func voiceOn(accused Peer, witness uint64) uint64 {
	if witness == accused.Person {
		return 0
	}
	return witness
}

// MainCause is the other key that could have caused most of what is held against one, or 0.
func MainCause(record *pb.Guard_Record) uint64 {
	if len(record.Causes) == 0 || 2*record.Causes[0].Charges <= record.Charges {
		return 0
	}
	return record.Causes[0].Id
}

// Sources are the neighbours that have sent a peer most of its activations, and most of its gradients. Either may be 0.
type Sources struct{ Forward, Backward uint64 }

func (s Sources) both() []uint64 { return []uint64{s.Forward, s.Backward} }

// MainSources goes by the peer's own word.
func MainSources(all []*pb.Sighting) Sources {
	return Sources{mainSource(SightingsBy(all, false)), mainSource(SightingsBy(all, true))}
}

func mainSource(sightings []*pb.Sighting) uint64 {
	var all uint64
	for _, s := range sightings {
		all += uint64(s.Microbatches)
	}
	if i := slices.IndexFunc(sightings, func(s *pb.Sighting) bool { return 2*uint64(s.Microbatches) > all }); i >= 0 {
		return sightings[i].Id
	}
	return 0
}

// Quarrels lists the pairs of keys that are at odds in a stage's guard: one of the two is at fault, and only a third can tell which.
// So a pipeline gives its workers other neighbours while there are any.
func Quarrels(g *pb.Guard) (pairs [][2]uint64) {
	for _, c := range slices.Concat(g.GetForward().GetComplaints(), g.GetBackward().GetComplaints()) {
		pairs = append(pairs, [2]uint64{c.Sender, c.Witness})
	}
	for _, record := range g.GetRecords() {
		if cause := MainCause(record); IsSuspect(record) && cause != 0 {
			pairs = append(pairs, [2]uint64{record.Id, cause})
		}
	}
	return pairs
}

// ApartFrom returns an owner whose fresh alarm may have been caused by a key, or 0. If that key owns nothing meanwhile, the next
// alarm is not its doing. It may own again once a result is in doubt, as the step may then need it.
func (s *Step) ApartFrom(id uint64) uint64 { return s.apart[id] }

func (s *Step) keepApart() {
	isFresh := func(r *pb.Guard_Record) bool {
		return r.GetOffence() == pb.Offence_OFFENCE_MEANS && r.Alarms > freshAlarm
	}
	for _, record := range s.last.GetRecords() {
		for _, cause := range record.Causes {
			if isFresh(record) && !isFresh(s.records[cause.Id]) {
				s.apart[cause.Id] = record.Id
			}
		}
	}
}
