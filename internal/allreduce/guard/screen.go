package guard

import (
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/voice"
)

// A neighbour can make any sighting up. So each alarm for wild values takes the words of two persons' neighbours on the same side, and no word
// counts twice. Whichever key lies, an honest one has then seen wild values in as many steps as there are alarms (journal 231).

const (
	// A complaint lapses after so many steps. A slow peer may have no microbatch for nearly as long.
	complaintSteps = 8
	// One witness's word lowers the logarithm of the usual size by at most this in a step.
	loneFall = 0.02
	// A lone sender's leap is believed after so many steps, as the others may be hung. It takes more if the sender has been seen to be wild.
	leapSteps, suspectsLeapSteps = 4, 32
)

// A sender is a peer that neighbours on one side say they have had values from.
type sender struct {
	Peer
	seat  int
	words []Sighting
	// The medians of their logarithms. No one witness of several can raise the lower, or lower the upper.
	lower, upper float64
}

func (one sender) noteWitnesses(persons map[uint64]uint64) {
	for _, word := range one.words {
		persons[word.Witness] = voiceOn(one.Peer, word.Person)
	}
}

func areOne(witnesses map[uint64]uint64) bool {
	return voice.Count(slices.Collect(maps.Values(witnesses))...) < 2
}

type wildSender struct {
	seat   int
	causes []uint64
}

// screen looks at all that the stage's peers have sent one way. It returns what is now usual, and those that raise an alarm.
// Values that were refused count, so the usual follows a true spike.
func (s *Step) screen(peers []Peer, last *pb.Guard_Usual, backward bool) (usual *pb.Guard_Usual, wild []wildSender) {
	senders := sendersOf(peers, backward)
	sizes := standardSizes(senders, last)
	if sizes.Voices() == 0 {
		return proto.CloneOf(last), nil
	}
	if busy := busyUpTo(senders, math.Inf(1)); s.isLoneLeap(peers, busy, last) {
		usual = proto.CloneOf(last)
		return usual, s.hearOfLeap(usual, busy[0], backward)
	}
	middle, tolerated := sizes.Upper(), tolerance(last)
	usual = passedOn(senders, middle, last)
	usual.Step, usual.Complaints = s.number, slices.DeleteFunc(slices.Clone(last.GetComplaints()), s.hasLapsed)
	if last != nil && restsOnOneKey(senders, middle) {
		middle, usual.LogSize = max(middle, float64(last.LogSize)), max(usual.LogSize, last.LogSize-loneFall)
	}
	for _, one := range senders {
		if one.lower > middle+tolerated {
			wild = append(wild, s.hearOfWild(usual, one, backward)...)
		} else {
			takeComplaint(usual, one.ID)
		}
	}
	return usual, wild
}

// hearOfWild returns the sender if two neighbours have now said that it is wild, and else notes a complaint.
func (s *Step) hearOfWild(usual *pb.Guard_Usual, one sender, backward bool) []wildSender {
	witnesses := map[uint64]uint64{} // with their persons
	if earlier := takeComplaint(usual, one.ID); earlier != nil {
		witnesses[earlier.Witness] = earlier.Person
	}
	one.noteWitnesses(witnesses)
	if areOne(witnesses) {
		s.complain(usual, one)
		return nil
	}
	causes := []uint64{one.Sources.Forward}
	if backward {
		causes = append(causes, one.Sources.Backward)
	}
	return []wildSender{{one.seat, causes}}
}

// hearOfLeap holds a lone leap against its sender if others' sizes have been as usual since its last: the stage has then not risen.
func (s *Step) hearOfLeap(usual *pb.Guard_Usual, one sender, backward bool) []wildSender {
	switch since := s.lastWildStep(usual, one.ID); {
	case since == 0:
		s.complain(usual, one)
	case since <= usual.Step:
		return s.hearOfWild(usual, one, backward)
	}
	return nil
}

func (s *Step) complain(usual *pb.Guard_Usual, one sender) {
	usual.Complaints = append(usual.Complaints, &pb.Guard_Complaint{Sender: one.ID, Witness: one.words[0].Witness, Person: voiceOn(one.Peer, one.words[0].Person), Step: s.number})
}

// lastWildStep is that of a sender's open complaint, or else of an alarm for wild values that has yet to fade, or 0.
func (s *Step) lastWildStep(usual *pb.Guard_Usual, id uint64) uint64 {
	if i := slices.IndexFunc(usual.Complaints, func(c *pb.Guard_Complaint) bool { return c.Sender == id }); i >= 0 {
		return usual.Complaints[i].Step
	}
	if record := s.records[id]; record.GetOffence() == pb.Offence_OFFENCE_ACTIVATIONS {
		return record.AlarmStep
	}
	return 0
}

// isLoneLeap reports whether one of several members has had all the microbatches, and has sent far more than was usual. Only another's
// can show whether that is a true spike. If it became the standard, its like would be tolerated from then on.
func (s *Step) isLoneLeap(peers []Peer, busy []sender, last *pb.Guard_Usual) bool {
	if len(busy) > 1 || last == nil {
		return false
	}
	patience, since := uint64(leapSteps), s.lastWildStep(last, busy[0].ID)
	if s.records[busy[0].ID].GetOffence() == pb.Offence_OFFENCE_ACTIVATIONS || (since > 0 && since <= last.Step) {
		patience = suspectsLeapSteps
	}
	if last.Step+patience < s.number {
		return false
	}
	members := slices.DeleteFunc(slices.Clone(peers), func(p Peer) bool { return !p.IsMember })
	return len(members) > 1 && busy[0].upper > float64(last.LogSize)+tolerance(last)
}

func (s *Step) hasLapsed(c *pb.Guard_Complaint) bool { return c.Step+complaintSteps < s.number }

// takeComplaint removes that of a sender, and returns it or nil.
func takeComplaint(usual *pb.Guard_Usual, sender uint64) (complaint *pb.Guard_Complaint) {
	if i := slices.IndexFunc(usual.GetComplaints(), func(c *pb.Guard_Complaint) bool { return c.Sender == sender }); i >= 0 {
		complaint = usual.Complaints[i]
		usual.Complaints = slices.Delete(usual.Complaints, i, i+1)
	}
	return complaint
}

// isUncleared reports whether this step, though it has raised no alarm, is no sign that a key is sound: a neighbour has complained
// of it, or what it sent could not be judged.
func (s *Step) isUncleared(next *pb.Guard, p Peer) bool {
	isNew := func(c *pb.Guard_Complaint) bool { return c.Sender == p.ID && c.Step == s.number }
	return slices.ContainsFunc(p.Sightings, func(word Sighting) bool {
		usual := next.Forward
		if word.Backward {
			usual = next.Backward
		}
		return word.Measured > 0 && (usual.GetStep() != s.number || slices.ContainsFunc(usual.GetComplaints(), isNew))
	})
}

func sendersOf(peers []Peer, backward bool) (senders []sender) {
	for seat, p := range peers {
		one := sender{Peer: p, seat: seat}
		var sizes voice.Words
		for _, word := range p.Sightings {
			if word.Backward == backward && word.Measured > 0 {
				one.words = append(one.words, word)
				sizes.Add(word.Person, meanLogSize(word))
			}
		}
		one.lower, one.upper = sizes.Lower(), sizes.Upper()
		if one.words != nil {
			senders = append(senders, one)
		}
	}
	return senders
}

// standardSizes are those whose median is the standard. A peer that says it was idle does not set it, as one witness could make up
// a majority of those. It is still judged, as it may be the liar.
func standardSizes(senders []sender, last *pb.Guard_Usual) voice.Words {
	sizes := sizesOf(busyUpTo(senders, math.Inf(1)))
	if sizes.Voices() == 2 && last != nil { // the step before breaks the tie
		sizes.BreakTie(float64(last.LogSize))
	}
	return sizes
}

func busyUpTo(senders []sender, logSize float64) []sender {
	return slices.DeleteFunc(slices.Clone(senders), func(one sender) bool { return one.IsIdle || one.upper > logSize })
}

func sizesOf(senders []sender) (sizes voice.Words) {
	for _, one := range senders {
		sizes.Add(one.Person, one.upper)
	}
	return sizes
}

// restsOnOneKey reports whether a single sender or witness has made the standard so low. It could make all the others look wild.
func restsOnOneKey(senders []sender, middle float64) bool {
	low, witnesses := busyUpTo(senders, middle), map[uint64]uint64{}
	for _, one := range low {
		one.noteWitnesses(witnesses)
	}
	return len(low) < 2 || areOne(witnesses)
}

// passedOn is what is usual after a step, by the senders that are not wild.
func passedOn(senders []sender, middle float64, last *pb.Guard_Usual) *pb.Guard_Usual {
	sound := busyUpTo(senders, middle+tolerance(last))
	var spreads []float64
	for _, one := range sound {
		if one.upper < middle-tolerance(last) {
			continue
		}
		for _, word := range one.words {
			squares := float64(word.LogSizesSquared)/float64(word.Measured) - 2*middle*meanLogSize(word) + middle*middle
			spreads = append(spreads, math.Sqrt(max(0, squares)))
		}
	}
	middle = sizesOf(sound).Upper() // or the step before could stay the middle for good
	spread := median(spreads)
	if last != nil { // a limit is for the next step, so how far the steps are apart counts too
		spread = math.Hypot(spread, middle-float64(last.LogSize))
	}
	const medianOfNormal = 0.67
	return usualAfter(last, middle, min(medianOfNormal*spread, wildSpreads), len(spreads))
}

func meanLogSize(s Sighting) float64 {
	const most = 89 // of any float32
	return max(-most, min(float64(s.LogSizes)/float64(s.Measured), most))
}
