// Package conductor is the coordinator's side of the averaging protocol. One conductor, for one epoch, runs
// the rounds of all stages: it says who owns what and how fast to send, drops whom it must, and decides.
//
// Nothing that it says is final until the ledger has stored it, and the ledger refuses an old epoch.
// So a conductor that has been replaced without knowing can waste time, but never decide a step.
//
// The conductor is policy. Who counts, and whether the step commits, is up to package commit, which checks what it proposes.
//
// Start with Conductor, and then with stage.tick, which does these things in order:
//
//  1. Measure: give the estimator traffic to go by (model, rehearsal, probes).
//  2. Call the roll: find who is gone and who is back (roll, returns, quarantine, state, cuts).
//  3. Place the blame for what is late: a sender is dropped, an owner loses its slices, and a downloader is not
//     waited for (deadline, downloads, blame). Then the round reviews its members (membership).
//  4. Slice: give every chunk an owner and a mirror (slices, shares, move, mirrors).
//  5. Decide: check the hand-ins, and commit or abort (admission, drift, bounds, decide, keepers).
//  6. Pace: give every flow its rate (flows, links, pace, rates, standins).
//
// Around the rounds are the plans (plans, survey), the microbatches (pipeline), the archives, the start of an epoch
// (takeover), and the sharing of the conductor's own time among stages (turns, abreast).
package conductor
