package backlog

import "net"

// Turns bound how many handshakes compute at once, so that thousands of them leave cores to everything else.
type Turns chan struct{}

// A Polite connection, once it has joined, has a turn from the end of each read until it next needs the network.
// So one that stalls holds none. Only the goroutine of its handshake may use it until Leave.
type Polite struct {
	net.Conn
	turns   Turns
	hasTurn bool
}

// Join waits for the first turn.
func (p *Polite) Join(turns Turns) {
	p.yield()
	p.turns = turns
	p.await()
}

// Leave ends the taking of turns.
func (p *Polite) Leave() {
	p.yield()
	p.turns = nil
}

func (p *Polite) Read(b []byte) (int, error) {
	p.yield()
	defer p.await()
	return p.Conn.Read(b)
}

func (p *Polite) Write(b []byte) (int, error) {
	p.yield()
	return p.Conn.Write(b)
}

func (p *Polite) await() {
	if p.turns != nil {
		p.turns <- struct{}{}
		p.hasTurn = true
	}
}

func (p *Polite) yield() {
	if p.hasTurn {
		<-p.turns
		p.hasTurn = false
	}
}
