package member_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// The simulator and the end-to-end tests hold the usual paths. These are the ones that they do not reach.

type watchedStorage struct {
	smallStorage
	scratches *[]smallFile
}

func (s watchedStorage) NewScratch(sizeBytes int64) (member.File, error) {
	*s.scratches = append(*s.scratches, make(smallFile, sizeBytes))
	return (*s.scratches)[len(*s.scratches)-1], nil
}

// A loner hands in the same vector at every step, so its hand-ins differ only by their feedback.
type loner struct {
	*member.Member
	scratches []smallFile
	unfed     uint64 // the name of a hand-in without feedback
}

// newLoner returns one whose step 1 has been counted.
func newLoner() *loner {
	l := &loner{}
	l.Member = member.New(1, 64, watchedStorage{scratches: &l.scratches})
	l.Follow(time.Time{}, &pb.Schedule{Serial: 1, Step: 1, Values: 300, Codec: pb.Codec_CODEC_INT8, Seats: []*pb.Seat{{Id: 1}}})
	l.unfed = l.handIn(1)
	l.Decide(&pb.Receipt{Step: 1, Members: []*pb.Receipt_Member{{Id: 1, HandIn: l.unfed}}})
	return l
}

func (l *loner) handIn(step uint64) uint64 {
	data := bytes.Repeat([]byte{1, 2, 3, 64, 5, 6, 7, 63, 9, 9, 99, 62}, 100)
	input := testkit.Must(l.Inspector(step, 0).Inspect(bytes.NewReader(data), int64(len(data)), 1))
	l.HandIn(time.Time{}, step, input)
	return input.HandIn
}

func TestAnAbortedStepLeavesTheFeedbackAlone(t *testing.T) {
	l := newLoner()
	fed := l.handIn(2)
	if awaited := l.AwaitedReceipt(3); awaited != 2 {
		t.Errorf("step 3 waits for the receipt of step %d", awaited)
	}
	l.Decide(&pb.Receipt{Step: 2, Aborted: "nobody came"})
	if fed == l.unfed || l.AwaitedReceipt(3) != 0 || l.handIn(3) != fed {
		t.Error("step 3 does not have the feedback of step 1")
	}
}

func TestFeedbackIsNeverUsedTwice(t *testing.T) {
	l := newLoner()
	if later, earlier := l.handIn(3), l.handIn(2); later == l.unfed || earlier != l.unfed {
		t.Error("of two hand-ins out of order, just the first should have the feedback")
	}
}

func TestDamagedOrForgottenFeedbackIsLeftOut(t *testing.T) {
	for name, befall := range map[string]func(*loner){
		"damaged":   func(l *loner) { copy(l.scratches[1], bytes.Repeat([]byte{0x7f}, 1000)) },
		"forgotten": (*loner).ForgetFeedback,
	} {
		l := newLoner()
		if befall(l); l.handIn(2) != l.unfed {
			t.Errorf("%s feedback was added", name)
		}
	}
}
