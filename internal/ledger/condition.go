package ledger

import (
	"time"

	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// A Condition is what a coordinator tells the others of itself.
type Condition struct {
	// Level is the newest version of the protocol that it speaks.
	Level int
	// FillsIn is 0 unless its disk will be full within a day.
	FillsIn time.Duration `json:",omitempty"`
	// Serves is false while it starts, which goes on for some round trips after it has its vote.
	Serves bool `json:",omitempty"`
}

// NoteServing sets that part of this coordinator's condition.
func (l *Ledger) NoteServing(serves bool) { l.replica.serves.Store(serves) }

func (m *monitor) condition() Condition {
	return Condition{Level: wire.Spoken.Newest, FillsIn: m.outlook.FillsIn(), Serves: m.replica.serves.Load()}
}

// Conditions has each coordinator's last, by address. That of one which has not been heard is empty.
func (l *Ledger) Conditions() map[string]Condition {
	all := map[string]Condition{}
	for _, address := range l.Coordinators() {
		all[address] = Condition{}
	}
	if m := l.replica.monitor.Load(); m != nil {
		m.with(func(d *detector, _ time.Duration) {
			for address := range all {
				if n := d.neighbours[address]; n != nil {
					all[address] = n.last.Condition
				}
			}
		})
		all[l.Address()] = m.condition()
	}
	return all
}
