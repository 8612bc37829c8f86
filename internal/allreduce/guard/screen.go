package guard

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A neighbour can make any sighting up. So each alarm for wild values takes the words of two neighbours on the same side, and no word
// counts twice. Whichever key lies, an honest one has then seen wild values in as many steps as there are alarms (journal 231).

const (
	// A complaint lapses after so many steps. A slow peer may have no microbatch for nearly as long.
	complaintSteps = 8
	// One witness's word lowers the logarithm of the usual size by at most this in a step.
	loneFall = 0.02
	// A lone sender's leap is believed after so many steps, as the others may be hung.
	leapSteps = 4
)

// A sender is a peer that neighbours on one side say they have had values from.
type sender struct {
	Peer
	seat  int
	words []Sighting
	// The medians of their logarithms. No one witness of several can raise the lower, or lower the upper.
	lower, upper float64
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
	if len(sizes) == 0 || s.isLoneLeap(peers, sizes, last) {
		return proto.CloneOf(last), nil
	}
	middle, tolerated := median(sizes), tolerance(last)
	usual = passedOn(senders, middle, last)
	usual.Step, usual.Complaints = s.number, slices.DeleteFunc(slices.Clone(last.GetComplaints()), s.hasLapsed)
	if last != nil && restsOnOneKey(senders, middle) {
		middle, usual.LogSize = max(middle, float64(last.LogSize)), max(usual.LogSize, last.LogSize-loneFall)
	}
	for _, one := range senders {
		earlier, witness := takeComplaint(usual, one.ID), one.words[0].Witness
		if one.lower <= middle+tolerated {
			continue
		}
		if len(one.words) == 1 && (earlier == nil || earlier.Witness == witness) {
			usual.Complaints = append(usual.Complaints, &pb.Guard_Complaint{Sender: one.ID, Witness: witness, Step: s.number})
			continue
		}
		causes := []uint64{one.Sources.Forward}
		if backward {
			causes = append(causes, one.Sources.Backward)
		}
		wild = append(wild, wildSender{one.seat, causes})
	}
	return usual, wild
}

// isLoneLeap reports whether one of several members has had all the microbatches, and has sent far more than was usual. Only another's
// can show whether that is a true spike. If it became the standard, its like would be tolerated from then on.
func (s *Step) isLoneLeap(peers []Peer, sizes []float64, last *pb.Guard_Usual) bool {
	if len(sizes) > 1 || last == nil || last.Step+leapSteps < s.number {
		return false
	}
	members := slices.DeleteFunc(slices.Clone(peers), func(p Peer) bool { return !p.IsMember })
	return len(members) > 1 && sizes[0] > float64(last.LogSize)+tolerance(last)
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

// isComplainedOf reports whether this step, though it has raised no alarm, is no sign that a key is sound.
func (s *Step) isComplainedOf(next *pb.Guard, id uint64) bool {
	isNew := func(c *pb.Guard_Complaint) bool { return c.Sender == id && c.Step == s.number }
	return slices.ContainsFunc(next.Forward.GetComplaints(), isNew) || slices.ContainsFunc(next.Backward.GetComplaints(), isNew)
}

func sendersOf(peers []Peer, backward bool) (senders []sender) {
	for seat, p := range peers {
		one := sender{Peer: p, seat: seat}
		var sizes []float64
		for _, word := range p.Sightings {
			if word.Backward == backward && word.Measured > 0 {
				one.words, sizes = append(one.words, word), append(sizes, meanLogSize(word))
			}
		}
		if one.lower, one.upper = lowerMedian(sizes), median(sizes); sizes != nil {
			senders = append(senders, one)
		}
	}
	return senders
}

// standardSizes are those whose median is the standard. A peer that says it was idle does not set it, as one witness could make up
// a majority of those. It is still judged, as it may be the liar.
func standardSizes(senders []sender, last *pb.Guard_Usual) []float64 {
	sizes := sizesOf(busyUpTo(senders, math.Inf(1)))
	if len(sizes) == 2 && last != nil { // the step before breaks the tie
		sizes = append(sizes, float64(last.LogSize))
	}
	return sizes
}

func busyUpTo(senders []sender, logSize float64) []sender {
	return slices.DeleteFunc(slices.Clone(senders), func(one sender) bool { return one.IsIdle || one.upper > logSize })
}

func sizesOf(senders []sender) (sizes []float64) {
	for _, one := range senders {
		sizes = append(sizes, one.upper)
	}
	return sizes
}

// restsOnOneKey reports whether a single sender or witness has made the standard so low. It could make all the others look wild.
func restsOnOneKey(senders []sender, middle float64) bool {
	low, witnesses := busyUpTo(senders, middle), map[uint64]bool{}
	for _, one := range low {
		for _, word := range one.words {
			witnesses[word.Witness] = true
		}
	}
	return min(len(low), len(witnesses)) < 2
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
	middle = median(sizesOf(sound)) // or the step before could stay the middle for good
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
