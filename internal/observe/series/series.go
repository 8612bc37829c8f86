// Package series writes a run's chronicle for other tools: as CSV, and as an event file of TensorBoard.
package series

import (
	"bufio"
	"cmp"
	"io"
	"iter"
	"math"
	"strconv"
	"time"

	"github.com/commonweal/swarmweave/internal/ledger/chronicle"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A row is a step that the model has had, or after which it was evaluated. A figure that is not known is NaN.
type row struct {
	step    uint64
	atMs    int64
	figures [len(columns)]float64
}

// The weights have the run's unit for their name.
var columns = [...]struct {
	name     string
	isWeight bool
}{{"loss", false}, {"held_out_loss", false}, {"", true}, {"total_", true}, {"learning_rate", false}, {"gradient_norm", false}, {"workers", false}, {"passed_over", false}}

// It counts a pipeline's microbatches so far that the model has not been trained on.
const passedOver = len(columns) - 1

func nameOf(column int, unit string) string {
	if columns[column].isWeight {
		return columns[column].name + cmp.Or(unit, "weight")
	}
	return columns[column].name
}

func rows(c *pb.Chronicle) iter.Seq[row] {
	unknown := math.NaN()
	known := func(figure *float32) float64 {
		if figure == nil {
			return unknown
		}
		return float64(*figure)
	}
	return func(yield func(row) bool) {
		for steps, heldOut, total := c.Steps, c.HeldOut, c.WeightBefore; len(steps)+len(heldOut) > 0; {
			var r row
			if len(steps) > 0 && (len(heldOut) == 0 || steps[0].Step <= heldOut[0].Step) {
				f := steps[0]
				if steps = steps[1:]; chronicle.IsGivenUp(c.Rollbacks, f.Step) {
					continue
				}
				total += f.Weight
				r = row{f.Step, f.AtMs, [...]float64{known(f.Loss), unknown, f.Weight, total, known(f.LearningRate), cmp.Or(float64(f.Norm), unknown), float64(f.Workers), unknown}}
				if f.Microbatches > 0 {
					r.figures[passedOver] = float64(f.PassedOver)
				}
			} else {
				r = row{heldOut[0].Step, 0, [...]float64{unknown, unknown, unknown, unknown, unknown, unknown, unknown, unknown}}
			}
			if len(heldOut) > 0 && heldOut[0].Step == r.step {
				r.figures[1], heldOut = float64(heldOut[0].Loss), heldOut[1:]
			}
			if !chronicle.IsGivenUp(c.Rollbacks, r.step) && !yield(r) {
				return
			}
		}
	}
}

// CSV has only numbers and times, so nothing needs quotes. What is not known is empty.
func CSV(to io.Writer, c *pb.Chronicle, unit string) error {
	out, line := bufio.NewWriter(to), []byte("step,time")
	for column := range columns {
		line = append(append(line, ','), nameOf(column, unit)...)
	}
	_, _ = out.Write(append(line, '\n')) // Flush gives the first error
	for r := range rows(c) {
		if line = append(strconv.AppendUint(line[:0], r.step, 10), ','); r.atMs != 0 {
			line = time.UnixMilli(r.atMs).UTC().AppendFormat(line, "2006-01-02T15:04:05.000Z")
		}
		for column, figure := range r.figures {
			switch line = append(line, ','); {
			case math.IsNaN(figure):
			case columns[column].isWeight, column == passedOver:
				line = strconv.AppendFloat(line, figure, 'f', -1, 64)
			default:
				line = strconv.AppendFloat(line, figure, 'g', -1, 32)
			}
		}
		_, _ = out.Write(append(line, '\n'))
	}
	return out.Flush()
}
