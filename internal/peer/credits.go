package peer

import (
	"os"
	"strconv"
	"time"

	"github.com/commonweal/swarmweave/internal/credit"
	"github.com/commonweal/swarmweave/internal/pacing"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/round"
	"github.com/commonweal/swarmweave/internal/throughput"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/wire"
)

const reckonEvery = 50 * time.Millisecond

// creditWindows is how many round trips' worth of credit a sender may hold. With 0, the conductor's rates are used.
var creditWindows, _ = strconv.ParseFloat(os.Getenv("TRIAL_CREDITS"), 64)

// credits are a peer's two sides in a step that the receivers drive.
type credits struct {
	step       uint64
	granter    *credit.Granter
	purses     map[uint64]*credit.Purse
	reckonedAt time.Time
}

// usesCredits is false in a rehearsal, which the conductor still paces, so that both designs have the same gauges.
func (p *Peer) usesCredits() bool {
	s := p.member.Schedule()
	return creditWindows > 0 && s != nil && p.pace.GetSerial() == s.Serial && len(p.sender.filling) == 0
}

func (p *Peer) purse(of, step uint64) *credit.Purse {
	if p.credits.purses == nil {
		p.credits.purses = map[uint64]*credit.Purse{}
	}
	if purse := p.credits.purses[of]; purse == nil || purse.Step < step {
		p.credits.purses[of] = &credit.Purse{Step: step}
	}
	return p.credits.purses[of]
}

func (p *Peer) granter() *credit.Granter {
	if step := p.member.Schedule().Step; p.credits.step != step {
		p.credits.step, p.credits.reckonedAt = step, time.Time{}
		p.credits.granter = credit.NewGranter(vector.ChunkValues*vector.ValueBytes+82, creditWindows)
	}
	return p.credits.granter
}

func (p *Peer) hasCredit(to uint64) bool {
	if !p.usesCredits() {
		return true
	}
	purse := p.purse(to, p.member.Schedule().Step)
	return purse.Sent < purse.Frames
}

func (p *Peer) noteCredit(from uint64, f wire.Frame) {
	switch {
	case creditWindows == 0 || p.member.Schedule() == nil:
	case f.Kind == wire.Credit:
		if purse := p.purse(from, f.Step); purse.Step == f.Step {
			purse.Frames, purse.Rate = max(purse.Frames, int(f.Chunk)), max(1, f.Weight)
		}
		ring(p.pumpBell)
	case f.Kind <= wire.Result && f.Step >= p.member.Schedule().Step:
		p.granter().Received(from)
		ring(p.pumpBell)
	}
}

// grant hands out the credits that are due, and says when there may be more.
func (p *Peer) grant(now time.Time) time.Time {
	if !p.usesCredits() {
		return time.Time{}
	}
	granter := p.granter()
	if now.Sub(p.credits.reckonedAt) >= reckonEvery {
		p.credits.reckonedAt = now
		p.reckon(now, p.member.Schedule())
	}
	for {
		grant, ok, wake := granter.Next(now)
		if next := p.credits.reckonedAt.Add(reckonEvery); !ok && (wake.IsZero() || next.Before(wake)) {
			return next
		} else if !ok {
			return wake
		}
		const grantBytes = 60
		p.sender.planned.Charge(now, grantBytes)
		p.mesh.Post(grant.To, wire.Frame{Kind: wire.Credit, Step: p.credits.step, Chunk: uint32(grant.Frames), Weight: grant.Rate})
	}
}

// reckon shares both links by what is left to move.
func (p *Peer) reckon(now time.Time, s *round.Schedule) {
	const mostOverFair = 2 // saved credits are not spent in one burst
	var report pb.Report
	p.member.Report(now, &report)
	mine, _ := s.Seat(p.credentials.ID)
	var debts []credit.Debt
	var flows []pacing.Flow
	unsent, budget := 0.0, max(1, float64(p.pace.Budget))
	for _, f := range report.Progress.GetFlows() {
		id := s.Seats[f.Seat].Id
		debts = append(debts, credit.Debt{From: id, Frames: int(f.PartsMissing + max(f.MeansMissing, f.ResultsMissing)), RoundTrip: p.mesh.RoundTrip(id)})
		flows = append(flows, pacing.Flow{To: id, Rate: float64(f.PartsUnsent+f.ResultsUnsent) + 0.1, Phase: round.Turn(mine + int(f.Seat))})
		unsent += flows[len(flows)-1].Rate
	}
	for i := range flows {
		f, purse := &flows[i], p.purse(flows[i].To, s.Step)
		f.Rate *= budget / unsent
		if f.Ceiling = mostOverFair * purse.Rate; purse.Rate == 0 {
			// Until the first grant comes, the flow goes as planned.
			f.Ceiling = f.Rate
			for _, planned := range p.pace.Flows {
				if s.Seats[planned.Seat].Id == f.To {
					f.Ceiling = max(1, float64(planned.Rate))
				}
			}
			purse.Frames = credit.Window(f.Ceiling, p.mesh.RoundTrip(f.To)/2, s.Layout.Size(0))
		}
	}
	p.sender.planned.Set(now, budget, flows)
	p.granter().Expect(now, max(1, float64(p.pace.Estimate.GetDown())*throughput.Headroom), debts)
}
