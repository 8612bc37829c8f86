package coordinator

import "time"

// Only the ledger's port decides who leads, but the peers and the relays use the other. Every follower keeps peeking
// at that one, so a follower that votes, serves and does not peek shows that it is closed.

const (
	isolationPatience        = 4 * time.Second
	longestIsolationPatience = 10 * time.Minute
)

// An isolation decides when a leader that cannot be reached gives up the lead. It does no I/O.
type isolation struct {
	since    time.Time
	patience time.Duration // for a leader that still hears some peers
}

// A reach is what a coordinator knows of who can reach it.
type reach struct{ leads, missesFollower, hearsPeers bool }

// look reports whether to resign now. If no coordinator can be reached by all the others, the lead would go round
// for ever. So one that hears peers waits twice as long each time.
func (i *isolation) look(now time.Time, r reach) bool {
	if !r.leads || !r.missesFollower {
		i.since = time.Time{}
		return false
	}
	if i.since.IsZero() {
		i.since = now
	}
	patience := isolationPatience
	if r.hearsPeers {
		patience = max(patience, i.patience)
	}
	if now.Sub(i.since) < patience {
		return false
	}
	i.since = now
	if r.hearsPeers {
		i.patience = min(2*patience, longestIsolationPatience)
	}
	return true
}

// resignIfIsolated is called after each glance.
func (w *watcher) resignIfIsolated(every time.Duration) {
	r := reach{leads: w.ledger.Leads()}
	var missing []string
	conditions := w.ledger.Conditions()
	for _, address := range w.ledger.Heard() {
		if conditions[address].Serves && !w.hasPeeked(address, 2*(time.Second+every)) {
			missing, r.missesFollower = append(missing, address), true
		}
	}
	if t := w.term.Load(); t != nil && r.missesFollower {
		w.mu.Lock()
		r.hearsPeers = t.conductor.Connected(time.Now()) > 0
		w.mu.Unlock()
	}
	if w.isolation.look(time.Now(), r) {
		w.log.Error("passing the lead on, as other coordinators reach the ledger's port here but not the peers'; check the firewall",
			"address", w.ledger.Address(), "unreached_from", missing)
		w.ledger.Resign()
	}
}
