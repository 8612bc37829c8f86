// Package stepsearch has only tests. They search the real cores of packages step and worker exhaustively, among made-up trainers,
// rounds and a ledger, and a judge goes by the trainers' own records. See journal/531-searching-the-step.md.
//
// No time passes here. Package sim runs the same cores in time, inside the real conductor and peer.
package stepsearch
