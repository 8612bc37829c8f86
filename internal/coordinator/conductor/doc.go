// Package conductor is the coordinator's side of the averaging protocol. One conductor, for one epoch, runs
// the rounds of all stages: it says who owns what and how fast to send, drops whom it must, and decides.
//
// Nothing that it says is final until the ledger has stored it, and the ledger refuses an old epoch.
// So a conductor that has been replaced without knowing can waste time, but never decide a step.
//
// The conductor keeps the books and has little judgement of its own. Package estimator says what the links carry,
// package planner chooses among layouts by package forecast, package commit says who counts, and package warrant whether a step may commit.
//
// Start with Conductor, and then with stage.tick, which does these things in order:
//
//  1. findWhoIsThere: measure the links of an idle stage (model, rehearsal), and find who is gone and who is back
//     (roll, returns, state, cuts, guests, attendants, haste, waits).
//  2. keepTime: find who holds the round up (deadline, uploads, blame, downloads).
//  3. fixMembers: have the round drop those (membership).
//  4. layOut: show the planner the situation, and follow its plan (situation, links, slices, flows, precision, noise).
//  5. decide: check the hand-ins, and commit or abort (admission, sketches, bounds, guard, warrant, keepers, verdict).
//  6. announce and setPace: tell the peers their schedule and their rates (schedule, large, pace).
//
// Between ticks, reports arrive (handins). A peer is a volunteer for as long as it is heard, and has a seat in each step.
//
// Around the rounds are the plans (plans, survey), a pipeline's steps (pipeline, passage, work, stall, outcome, contributions),
// the checkpoints and archives, the start of an epoch (takeover), and the sharing of the conductor's own time among stages (turns, abreast).
//
// Its sibling packages each keep the state of one job, and know neither stages nor seats: plans, survey, churn, rest,
// pursuit, probation, inquiry, keepers and routes.
package conductor
