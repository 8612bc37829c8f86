package sim

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/precision"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// Gigabytes is scenarios/five-gigabytes-64.yaml with 1% churn a minute, at its true rates and times. Only the values are
// few: each that a member averages stands for many, on the links and to the conductor. The peers' own work takes no time.
const Gigabytes Story = "gigabytes"

const (
	gigabytesValues = 1.25e9
	// A member's chunk is as short as its coding allows. On a link it is as large as 32 real ones.
	magnification, shortChunkValues = 512, 1024
	// TCP carries this share of a link's rate. It is a little low, for the heads of the frames that are left out.
	goodput = 0.93
	// A link charges a frame this much for its head and its TLS records.
	wrappingBytes = 90

	deathsPerPeerMinute = 0.01
)

// A home is one kind of peer in that story. Its rates are in Mbit/s.
type home struct {
	volunteer
	count   int
	weight  float64
	delayMs int
}

var homes = []home{
	{volunteer{up: 10, down: 100, behindNAT: true}, 10, 4, 45},
	{volunteer{up: 20, down: 200, behindNAT: true}, 19, 16, 50},
	{volunteer{up: 50, down: 300}, 13, 8, 60},
	{volunteer{up: 100, down: 100}, 9, 8, 45},
	{volunteer{up: 400, down: 400}, 8, 32, 50},
	{volunteer{up: 500, down: 500}, 5, 32, 30},
}

func homeOf(kind volunteer) home {
	return homes[slices.IndexFunc(homes, func(h home) bool { return h.up == kind.up })]
}

// chooseGigabytes decides the settings, and returns the number of peers.
func (w *world) chooseGigabytes(seed uint64) int {
	w.attrition = attrition{floor: 180 * time.Second, rounds: 12}
	for _, h := range homes {
		w.attrition.kinds = append(w.attrition.kinds, slices.Repeat([]volunteer{h.volunteer}, h.count)...)
	}
	w.climate, w.chunkValues, w.calmAt = deaths, shortChunkValues/4, time.Hour
	w.layout, w.ackShare = w.chunked(), 52.0/2/1448 // one for two packets
	w.layout.Values = int(math.Floor(gigabytesValues / magnification))
	w.settings = &pb.Settings{Values: uint64(w.layout.Values), Stages: 1, GroupMin: 16, GroupMax: 64, DeadlineMs: 300_000}
	w.after(measuredAfter, func() { w.churn(dice{rand.New(rand.NewPCG(seed, math.MaxUint32))}) })
	return len(w.attrition.kinds)
}

// settle gives a machine the link and the weight of its kind.
func (w *world) settle(m *machine) {
	const mbit = goodput * 1e6 / 8
	h := homeOf(m.kind)
	m.up.rate, m.down.rate, m.delay, m.weight = h.up*mbit, h.down*mbit, time.Duration(h.delayMs)*time.Millisecond, h.weight
}

// churn has dice of its own, so that two builds meet the same deaths.
func (w *world) churn(d dice) {
	w.after(time.Duration(d.ExpFloat64()/deathsPerPeerMinute/float64(len(w.attrition.kinds))*float64(time.Minute)), func() {
		w.replace(pick(d, w.living()...))
		w.churn(d)
	})
}

// planGigabytesFaults is called as each round opens.
func (w *world) planGigabytesFaults() {
	switch w.round {
	case 3:
		w.after(time.Minute, func() {
			owned, largest := map[uint64]uint32{}, uint64(0)
			for _, slice := range w.judge.schedules[[2]uint64{w.ledger.epoch, 0}].Slices {
				if owned[slice.Owner] += slice.To - slice.From; w.running(slice.Owner) != nil && owned[slice.Owner] > owned[largest] {
					largest = slice.Owner
				}
			}
			w.say("FAULT", "%s, the largest owner, dies", w.nameOf(largest))
			w.kill(w.byID[largest])
		})
	case 4:
		w.after(30*time.Second, func() {
			living := w.living()
			m := living[slices.IndexFunc(living, func(m *machine) bool { return m.kind.up == 50 })]
			w.say("FAULT", "%s falls to 15 Mbit/s", m.name)
			m.up.rate *= 15 / m.kind.up
		})
	}
}

// likelyGradient agrees with the others as far as the scenario's do, since the size of a correction depends on that.
func (w *world) likelyGradient() []byte {
	common, data := rand.New(rand.NewPCG(w.round, 0)), make([]byte, 0, w.layout.Plain().Bytes())
	for range w.layout.Values {
		data = binary.LittleEndian.AppendUint32(data, math.Float32bits(float32(0.3*common.NormFloat64()+math.Sqrt2*w.NormFloat64())))
	}
	return data
}

// magnified is how many values each of a member's stands for.
func (w *world) magnified() int {
	if w.story == Gigabytes {
		return magnification
	}
	return 1
}

// reduce puts the members' count of values in the place of the conductor's.
func (w *world) reduce(schedule *pb.Schedule, receipt *pb.Receipt) {
	if schedule != nil {
		schedule.Values /= uint64(w.magnified())
	}
	if receipt != nil {
		receipt.Values /= uint64(w.magnified())
	}
}

// sizes is what a frame's payload and its head take of a link.
func (w *world) sizes(f wire.Frame) (payload, head int) {
	switch {
	case w.story != Gigabytes:
		return len(f.Payload), len(f.AppendHead(nil))
	case f.Kind == wire.Have || f.Kind == wire.Lost:
		return len(f.Payload), wrappingBytes
	}
	// A short chunk has a long one's head, and the bytes of three more blocks.
	const headBytes, blocks = 64, shortChunkValues / quantize.BlockValues
	return magnification * max(1, len(f.Payload)-headBytes) * blocks / (blocks + 3), wrappingBytes
}

// A GigabytesTally has an entry for each round of that story.
type GigabytesTally struct {
	// Seconds counts the rounds by the time from their first hand-in to their receipt. The last has all longer ones.
	Seconds [600]int
	// MostNoise is that of the noisiest round. The scenario's error is about half of it.
	MostNoise float64
}

func (t *GigabytesTally) add(other GigabytesTally) {
	t.MostNoise = max(t.MostNoise, other.MostNoise)
	for i, n := range other.Seconds {
		t.Seconds[i] += n
	}
}

// Within is the seconds within which a share of the rounds ended.
func (t *GigabytesTally) Within(share float64) int { return quantile(t.Seconds[:], share) }

// noteGigabytes counts a round, and ends the story after the last.
func (j *judge) noteGigabytes(r *pb.Receipt) {
	if j.w.story != Gigabytes {
		return
	}
	var weights []float64
	for _, m := range r.Members {
		weights = append(weights, m.Weight)
	}
	noise := quantize.Bits(r.ResultBits).Noise()
	for i, share := range precision.Shares(weights, func(int) bool { return true }) {
		noise += share * allreduce.ReadCoding(r.Members[i].Coding).Noise()
	}
	t, took := &j.w.tally.GigabytesTally, j.w.now-j.clocks[stepKey{0, r.Step}].firstHeardAt
	t.Seconds[min(len(t.Seconds)-1, int(took.Seconds()))]++
	t.MostNoise = max(t.MostNoise, noise)
	j.w.say("judge", "finds that step %d took %.1f s and %d attempts, with a noise of %.3f", r.Step, took.Seconds(), r.Attempt, noise)
	j.satisfied = r.Step >= j.w.attrition.rounds
	j.forget(r.Step)
}

// forget frees what nobody will read after a step, which in that story is gigabytes.
func (j *judge) forget(step uint64) {
	for _, m := range j.w.machines {
		m.files = slices.DeleteFunc(m.files, func(f *file) bool { return f.removed })
	}
	for key := range j.handIns {
		if key.step <= step {
			delete(j.handIns, key)
		}
	}
}
