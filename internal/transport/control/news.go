package control

import (
	"net"
	"net/netip"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// News is what any coordinator may tell a peer, whether or not it conducts.
type News struct {
	Coordinators []string
	Revoked      []identity.ID
	// Controls are as in an order, and nil until one has had them.
	Controls *pb.Controls
	// LastSteps has each stage's last receipt. Only an archive is told them, and a small pipeline's volunteers.
	LastSteps []*pb.Receipt
	// Greetings counts the times that a line has been opened.
	Greetings int
	// Moves counts the times that a coordinator has seen the peer come back from another address.
	Moves int
	// Outside is the address from which a coordinator has last seen the peer call.
	Outside netip.Addr
	// BeyondNAT is a coordinator that sees the peer under another address than its own, or nil.
	BeyondNAT net.IP
	// Mismatch is set once a coordinator has said that it is too old for this peer.
	Mismatch string
	// HistoryLost is set once a conductor has said that the ledger lacks a step which this peer has seen.
	HistoryLost bool
	// LedgerIsOld is set from when a coordinator says so until a conductor is heard.
	LedgerIsOld bool
	// CopyWanted is new each time that a coordinator asks the peer to copy its records. It is nil until one has.
	CopyWanted *Asker
}

// An Asker is a coordinator.
type Asker struct{ Client pb.CoordinatorClient }

// So many rings wait for a peer at most.
const mostRings = 1024

// A Ring is from the switchboard of the coordinator at Board.
type Ring struct {
	*pb.Ring
	Board string
}

// News returns all that the coordinators have told.
func (l *Lines) News() News {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.news
}

// note takes the news in any coordinator's order.
func (l *Lines) note(line *line, order *pb.Order) {
	if len(order.Revoked) > 0 { // a list may lack some of the last: its coordinator lags, or was restored
		all := slices.Concat(l.news.Revoked, order.Revoked)
		slices.Sort(all)
		all = slices.Compact(all)
		if len(all) > len(l.news.Revoked) {
			l.news.Revoked = all
			l.tell()
		}
	}
	// A coordinator may lag. But a restore takes the version back, and its coordinators then greet.
	if told := order.Controls; told != nil && (order.SeenAs != "" || told.Version >= l.news.Controls.GetVersion()) && !proto.Equal(told, l.news.Controls) {
		l.news.Controls = told
		l.tell()
	}
	if len(order.LastSteps) > 0 {
		l.news.LastSteps = WithLastSteps(l.news.LastSteps, order.LastSteps)
		l.tell()
	}
	if order.HistoryLost { // its epoch may have gone back with the ledger
		l.news.HistoryLost = true
		l.tell()
	}
	// While a conductor is heard, one that says so is cut off, and has missed the organiser's word.
	told := order.LedgerIsOld && time.Since(l.orderedAt) > SeekAfter
	if old := told || (l.news.LedgerIsOld && order.Epoch == 0); old != l.news.LedgerIsOld {
		l.news.LedgerIsOld = old
		l.tell()
	}
	if order.CopyWanted {
		l.news.CopyWanted = &Asker{line.client}
		l.tell()
	}
	for _, ring := range order.Rings {
		select {
		case l.Rings <- Ring{ring, line.address}:
		default: // its caller tries again
		}
	}
	if order.SeenAs != "" {
		l.news.Greetings++
		l.noteWhereabouts(line, order.SeenAs)
	}
}

// noteWhereabouts is given the address from which a coordinator sees the line come.
func (l *Lines) noteWhereabouts(line *line, seenAs string) {
	l.news.Outside, _ = netip.ParseAddr(seenAs)
	l.tell()
	own, far := line.conn.LocalAddr().(*net.TCPAddr).IP, line.conn.RemoteAddr().(*net.TCPAddr).IP
	if seen := net.ParseIP(seenAs); !seen.Equal(own) && !own.IsLoopback() {
		l.news.BeyondNAT = far
	} else if far.Equal(l.news.BeyondNAT) {
		l.news.BeyondNAT = nil
	}
	// Either may change alone: the machine's own address in the home, or the home's.
	whereabouts := own.String() + " as " + seenAs
	if line.whereabouts != "" && line.whereabouts != whereabouts && l.movedTo != whereabouts {
		l.news.Moves, l.movedTo = l.news.Moves+1, whereabouts
	}
	line.whereabouts = whereabouts
}

func (l *Lines) tell() {
	select {
	case l.Told <- struct{}{}:
	default:
	}
}
