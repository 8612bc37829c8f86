package scenario

import (
	"cmp"
	"math"
	"regexp"
	"strings"
)

// The real job is whole training steps at a real model's proportions. It has keys and scores of its own.

// RowValues is how many channels an activation's row has.
const RowValues = 128

// A Codec says how activation values cross a link.
type Codec string

// Float32 sends them as they are. A scenario that names no codec asks for the system's own.
const Float32 Codec = "float32"

// IsRealJob reports whether steps are scored from end to end, and gradients are as noisy as their microbatches are few.
func (w Work) IsRealJob() bool { return w.MicrobatchTokens > 0 }

// HasFirstWeights reports whether the ledger names the states of step 0, so that whoever comes later must fetch a state.
// Otherwise any trainer makes them for nothing, as long as the run is young enough to replay.
func (w Work) HasFirstWeights() bool { return w.IsRealJob() && w.StateMB > 0 }

// TensorValues is how many of the vector's are not the recipe's extra values.
func (w Work) TensorValues() uint64 {
	if w.ExtraFrom > 0 {
		return w.ExtraFrom
	}
	return w.Values()
}

// HasBarrier reports whether a round opens only when all have the last one's result. Real training has no such thing.
func (w Work) HasBarrier() bool { return !w.NoBarrier && !w.IsRealJob() }

// IsLossy reports whether vectors are coded. With both keys, the target chooses the bits, and the noise is only a limit.
func (w Work) IsLossy() bool { return w.TargetS > 0 || w.Noise > 0 }

// IsCoded reports whether the peers code the activations.
func (w Work) IsCoded() bool { return w.ActivationValues > 0 && w.ActivationCodec != Float32 }

// ActivationBytes is what one microbatch sends across a boundary, as the mean of the two ways.
func (w Work) ActivationBytes() int {
	const bits, tableBytes = 3.44, 450 // as measured on the lab's values
	if w.IsCoded() {
		return int(bits*float64(w.ActivationValues)/8) + tableBytes
	}
	return w.PlainActivationBytes()
}

// PlainActivationBytes is what a trainer gives and gets for that.
func (w Work) PlainActivationBytes() int {
	return int(math.Round(w.ActivationMB*1e6)) + 4*w.ActivationValues
}

// tenths are the names under which scenarios were a tenth of their size before they could say so.
var tenths = regexp.MustCompile(`^real-job-|^everyone-|-tenth$`)

// TrueMbit is what one of the scenario's rates stands for.
func (s *Scenario) TrueMbit(mbit float64) float64 {
	switch {
	case s.Scale > 0:
		return mbit * s.Scale
	case tenths.MatchString(s.Name) && !strings.HasSuffix(s.Name, "-true"):
		return mbit * 10
	}
	return mbit
}

func (v *validator) job() {
	w := v.Work
	v.notNegative("scale", v.Scale)
	v.notNegative("work.update_s", w.UpdateS)
	if w.Graphs != nil {
		v.notNegative("work.graphs", float64(*w.Graphs))
		v.require(w.Microbatches > 0, "work.graphs", "needs work.microbatches above 0")
	}
	v.between("work.noise", w.Noise, 0, 1)
	v.between("work.microbatch_tokens", float64(w.MicrobatchTokens), 0, 1e9)
	v.between("work.activation_values", float64(w.ActivationValues), 0, 250e6)
	v.require(w.ActivationValues%RowValues == 0, "work.activation_values", "must be whole rows of %d (it is %d)", RowValues, w.ActivationValues)
	v.require(w.ActivationValues == 0 || w.ActivationMB == 0, "work.activation_values", "stands in place of activation_mb; remove one")
	v.require(w.ActivationCodec == "" || w.ActivationCodec == Float32, "work.activation_codec", "must be %s, or left out", Float32)
	v.require(w.Microbatches > 0 || !w.IsRealJob(), "work.microbatch_tokens", "needs work.microbatches above 0")
	v.require(w.Microbatches > 0 || !w.Overlap, "work.overlap", "needs work.microbatches above 0")
	v.require(w.Depth == 0 || w.Overlap && (w.Depth == 2 || w.Depth == 3), "work.depth", "must be 2 or 3, and needs work.overlap")
	v.require(w.Noise == 0 || w.IsRealJob(), "work.noise", "needs work.microbatch_tokens, as it limits the real job's steps")
	if a := v.Archive; a != nil {
		v.site("archive.site", a.Site)
		v.positive("archive.up_mbit", a.UpMbit)
		v.positive("archive.down_mbit", a.DownMbit)
	}
}

// An Archive is the organiser's machine. It stores, and runs no script.
type Archive struct {
	Site     string  `yaml:"site"`
	UpMbit   float64 `yaml:"up_mbit"`
	DownMbit float64 `yaml:"down_mbit"`
}

// ArchiveName is that of its host.
const ArchiveName = "archive"

// Host returns the archive as the network sees it.
func (a Archive) Host() Host {
	return Host{Name: ArchiveName, Site: a.Site, UpMbit: a.UpMbit, DownMbit: a.DownMbit, Reachable: true}
}

// OpenSteps is how many a trainer asks for at once.
func (w Work) OpenSteps() uint64 {
	const usual = 2 // as with Python's overlap=True
	if !w.Overlap {
		return 1
	}
	return uint64(cmp.Or(w.Depth, usual))
}
