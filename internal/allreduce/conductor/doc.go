// Package conductor is the coordinator's side of the averaging protocol. One conductor, for one epoch, runs
// the rounds of all stages: it says who owns what and how fast to send, drops whom it must, and decides.
//
// Nothing that it says is final until the ledger has stored it, and the ledger refuses an old epoch.
// So a conductor that has been replaced without knowing can waste time, but never decide a step.
//
// Start with Conductor, and then with stage.tick, which does these things in order:
//
//  1. Measure: turn the peers' reports into gauges (measure, suspects, links, ports, paths, rehearsal).
//  2. Call the roll: say who is a member (roll, returns, bench, state, bounds).
//  3. Keep the deadline: drop the fewest peers that explain the cuts and late flows (cuts, deadline, overdue, blame).
//  4. Slice: give every chunk an owner (slices, shares, move, heirs).
//  5. Decide: commit or abort (decide, keepers).
//  6. Pace: give every flow its rate (flows, pace, rates, standins).
//
// Around the rounds are the plans (plans, survey), the microbatches (pipeline), the start of an epoch (takeover),
// and the sharing of the conductor's own time among stages (turns, abreast).
package conductor
