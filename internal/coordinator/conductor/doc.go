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
//  1. Measure: give the estimator traffic to go by (model, rehearsal).
//  2. Call the roll: find who is gone and who is back (roll, returns, state, cuts, guests).
//  3. Keep time: a late sender is dropped, a stuck owner loses its slices, and a slow download is not
//     waited for (deadline, blame, downloads). Then the round reviews its members (membership).
//  4. Slice: show the planner the situation, and follow its plan (situation, links, slices, flows, precision).
//  5. Decide: check the hand-ins, and commit or abort (admission, sketches, bounds, decide, warrant, keepers, record).
//  6. Pace: show package pacer the round, and pass on its rates (pace, large).
//
// Around the rounds are the plans (plans, survey), a pipeline's steps (pipeline, passage, work, stall, outcome, contributions),
// the checkpoints and archives, the start of an epoch (takeover), and the sharing of the conductor's own time among stages (turns, abreast).
//
// Its sibling packages each keep the state of one job, and know neither stages nor seats: plans, survey, churn, rest,
// pursuit, probation, inquiry, keepers and routes.
package conductor
