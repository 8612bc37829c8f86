// Package step is the leader's side of a training step: who computes which microbatch in which stage, who repairs the
// work of a worker that is lost, and when the step commits or aborts. It does no I/O and reads no clock.
// Package worker is the other side.
//
// A step has a table with a cell for each stage and microbatch. One seat holds each cell, and exchanges parcels with the
// holders of the cells beside it. One seat owes it, and only that one may add it to a sum. The table is made of the
// ledger's entries and nothing else, so every leader has the same one, and nobody hears of a change before it is stored.
//
// A cell's debt moves in two ways only. Its seat is fenced, which voids the seat's sum. Or the seat has yielded the cell,
// and so promised never to count it. That is why no cell counts twice.
//
// The conductor runs it, and internal/lab/stepsearch searches it. journal/530-the-new-step.md has the protocol in full.
package step
