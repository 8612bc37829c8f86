// The first view: is the run healthy, and who or what sets its pace?

const verdicts = {healthy: "Healthy", idle: "Idle", paused: "Paused", stopped: "Ended", finished: "Finished", strained: "Needs a look", stalled: "Stalled"};

function overviewView(run) {
  return [
    verdictCard(run),
    tiles(run),
    failuresCard(run.fleet),
    ...learningCards(run),
    precisionCard(run),
    card("Stages", "Each bar is the time that one peer's link needs in a round. Orange ones hold the rest back.", stageCards(run)),
    roundsCard(run),
    machinesCard(run.fleet),
    card("Lately", "Drops and aborts, newest first.", notes(run)),
  ];
}

function verdictCard({health, pacing, totals, stages}) {
  return h(`section.card.verdict.${health.verdict}`,
    h("div",
      h("h1", h("i.dot"), verdicts[health.verdict]),
      health.concerns.length ? health.concerns.map(concern => h("p", concern)) :
        h("p", totals.committed ? "Every stage commits, and nothing needs a look." : "The first step is under way.")),
    h("div.pace", h("div.label", "What sets the pace"),
      pacing ? [
        h("p.headline", "Step ", pacing.step, " waited for ", stages.length > 1 && [h("a", {href: roundPath(pacing)}, `stage ${pacing.stage}`), ": "], paceText(pacing.pace), "."),
        h("p", pacing.pace.advice),
      ] : h("p", "This is known once a round has been watched to its end.")));
}

function tiles(run) {
  const {member, out, silent, waiting} = run.peers, {committed, aborted, repaired} = run.totals;
  const away = Object.entries({out, silent, waiting}).filter(([, count]) => count).map(([state, count]) => `${count} ${state}`);
  const up = run.coordinators.filter(c => c.state !== "missing"), conducting = up.find(c => c.state === "conducting");
  return h("section.tiles",
    tile("Step", run.step || "–", `under plan ${run.plan || "–"}`),
    learningTiles(run),
    tile("Median wait", run.wait_s ? duration(run.wait_s) : "–", run.target_s ? `the target is ${duration(run.target_s)}` : `the deadline is ${duration(run.deadline_s)}`),
    tile("Wait / floor", run.ratio ? run.ratio.toFixed(2) : "–", "1 is all that the links allow"),
    tile("Peers at work", member.toLocaleString("en"), away.join(", ") || "nobody is left out"),
    tile("Rounds committed", committed.toLocaleString("en"), `${repaired} repaired, ${aborted} aborted`),
    tile("Coordinators", `${up.length} of ${run.coordinators.length}`, conducting ? `${conducting.address} conducts` : "none conducts"),
    run.checkpoints && checkpointTile(run.checkpoints),
    run.archive && tile("Archive", archiveAge(run.archive), run.archive.text));
}

function precisionCard({stages}) {
  const lines = stages.map(({precision}, index) => precision && h("p", stages.length > 1 && `Stage ${index}: `, precision.text)).filter(Boolean);
  return lines.length > 0 && card("Precision", "The list of peers has each one's bits, and the noise that it adds.", lines);
}

function checkpointTile(stages) {
  const oldest = stages.reduce((a, b) => (b.settled_step < a.settled_step ? b : a));
  return tile("Checkpoint", `step ${oldest.settled_step}`, `Volunteers join from ${oldest.text}.`);
}

function archiveAge({running, whole, steps_behind, age_s}) {
  if (!whole) return running ? "filling" : "none";
  return steps_behind ? `${duration(age_s)} old` : "up to date";
}

function stageCards(run) {
  const longest = largest(run.stages, stage => stage.needs_s?.[0] ?? 0) || 1;
  return h("div.stages", run.stages.map((stage, index) => {
    const {last, slowest} = stage, busy = stage.elapsed_s > 0, needs = stage.needs_s ?? [];
    const pacing = run.stages.length > 1 && run.pacing?.stage === index, slow = need => need > 0.8 * needs[0];
    return h(`div.stage.${pacing ? "pacing" : ""}`,
      h("div.top", h("a", {href: roundPath({stage: index, step: busy || !last ? stage.step : last.step})}, `Stage ${index}`),
        h("span", {title: `${stage.owners} of them own slices`}, `${stage.members}/${stage.seats} peers`)),
      h(`div.progress.${stage.phase}`, h("i", {style: `width:${percent(stage.progress)}`})),
      h("div.note", stage.phase, busy && ` ${duration(stage.elapsed_s)}`),
      stage.repairs?.map(repair => h("div.note", {title: repair.text}, "in place of ", peerLink(repair))),
      h("div.wait", !last ? "–" : last.aborted ? [h("b.bad", "aborted"), last.cause && h("span", last.cause)] : [h("b", duration(last.wait_s)), h("span", timesFloor(last))]),
      last?.piping_s && h("div.note", `after ${duration(last.piping_s)} of microbatches`),
      h("svg.needs", {viewBox: `0 0 ${Math.max(needs.length, 16)} 1`, preserveAspectRatio: "none"},
        needsPath("path", needs, longest, () => true),
        needsPath(needs.filter(slow).length > needs.length / 2 ? "path.balanced" : "path.slow", needs, longest, slow)),
      h("div.label", "Slowest link"),
      slowest ? [peerLink(slowest), h("div.note", `${figure(slowest.mbit)} Mbit/s ${slowest.kind.replace("link", "")}, ${duration(slowest.need_s)}`)] : "–");
  }));
}

function needsPath(selector, needs, longest, shown) {
  const width = needs.length > 40 ? 1 : 0.8;
  return h(selector, {d: needs.map((need, i) => shown(need) ? `M${i} 1v${-(need / longest).toFixed(3)}h${width}V1z` : "").join("")});
}

function roundsCard(run, chosen) {
  const rounds = run.rounds ?? [], steps = [...new Set(rounds.map(round => round.step))].sort((a, b) => a - b);
  const byTurn = new Map(rounds.map(round => [roundPath(round), round]));
  return card("Each round's wait, against its floor",
    legend({floor: "estimated floor", over: "above it", repaired: "above it, with a repair", aborted: "aborted", unseen: "not watched"}),
    rounds.length === 0 ? nothing("No round has ended yet.") : [
      plot(largest(rounds, round => round.wait_s), " s", top => columns(steps, step =>
        run.stages.map((_, stage) => roundBar(byTurn.get(roundPath({stage, step})), top, chosen)))),
      h("div.caption", run.stages.length > 1 ? "Steps, with a bar for each stage. " : "Steps. ", "Choose a bar to see its timeline."),
    ]);
}

function roundBar(round, top, chosen) {
  if (!round) return h("a.bar");
  const kind = round.aborted ? "aborted" : !round.floor_s ? "unseen" : round.attempts > 1 || round.repairs ? "repaired" : "over";
  const title = `Stage ${round.stage}, step ${round.step}: ${duration(round.wait_s)}, ${timesFloor(round)}\n${round.aborted ?? round.pace?.text ?? ""}`;
  return h(`a.bar.${roundPath(round) === chosen ? "chosen" : ""}`, {href: roundPath(round), title},
    h(`i.${kind}`, {style: `height:${percent(Math.max(round.wait_s / top, 0.02))}`}),
    round.floor_s && h("i.floor", {style: `height:${percent(Math.min(round.floor_s, round.wait_s) / top)}`}));
}

function notes(run) {
  if (!run.notes) return nothing("Nobody has been dropped, and no round has aborted.");
  return h("ul.events.short", run.notes.toReversed().map(note =>
    h("li", h("span.when", clock(note.at_ms)), h("span.where", roundLink(note)), h("span", note.id && [peerLink(note), " "], note.text))));
}
