// One round: its slices, and its transfers, repairs and drops on a timeline.

function roundView(run, round, stage, step) {
  const title = `Stage ${stage}, step ${step}`;
  const neighbour = (text, to) => h("a.button", {href: roundPath({stage, step, ...to})}, text);
  const neighbours = [
    step > 1 && neighbour("← step", {step: step - 1}), step < run.stages[stage]?.step && neighbour("step →", {step: step + 1}),
    stage > 0 && neighbour("↑ stage", {stage: stage - 1}), stage + 1 < run.stages.length && neighbour("↓ stage", {stage: stage + 1}),
  ];
  const all = roundsCard(run, roundPath({stage, step}));
  if (!round) {
    return [card(title, neighbours, nothing("This coordinator did not watch that round, or has forgotten it. `swarmweave receipts` has its outcome.")), all];
  }
  return [
    card(title, neighbours, outcome(round), round.events && h("ul.events.short", round.events.map(eventItem))),
    card("Slices", legend({over: "a part of the vector, and who reduced it", drop: "its owner was dropped", move: "it changed hands"}), sliceStrips(round)),
    card("Transfers", legend({up: "uplink", down: "downlink (stronger is fuller)", unseen: "not handed in", drop: "dropped", repair: "repair", move: "slices moved"}), timeline(round)),
    all,
  ];
}

function outcome(round) {
  if (round.open) return h("p.headline", round.wait_s ? `Under way for ${duration(round.wait_s)}, at attempt ${round.attempts}.` : "Waiting for the first hand-in.");
  if (round.aborted) return h("p.headline.bad", `Aborted after ${duration(round.wait_s)}${round.cause ? ` (${round.cause})` : ""}: ${round.aborted}.`);
  return [
    h("p.headline", `Committed in ${duration(round.wait_s)}, ${timesFloor(round)}. `, round.pace && ["It waited for ", paceText(round.pace), "."]),
    h("p", round.pace?.advice, ` ${counted(round.members, "member")} and ${round.dropped} left out, in ${counted(round.attempts, "attempt")} under plan ${round.plan}.`,
      round.piping_s && ` Before it, the microbatches took ${duration(round.piping_s)}.`),
    round.repairs?.map(repair => h("p", peerLink(repair), ` ${repair.text}.`)),
  ];
}

const eventItem = event => h("li", h("span.when", h(`i.${event.kind}`), duration(event.at_s)), h("span", event.id && [peerLink(event), " "], event.text));

function sliceStrips(round) {
  const first = round.first_slices ?? [], last = round.slices ?? [], same = JSON.stringify(first) === JSON.stringify(last);
  const groups = [...new Set([...first, ...last].map(slice => slice.group))].sort((a, b) => a - b);
  if (groups.length === 0) return nothing("Nobody can aggregate.");
  const firstOwner = slice => first.find(was => was.group === slice.group && was.from <= slice.from && slice.to <= was.to)?.lane;
  const strip = (label, slices, group) => h("div.strip", h("span.note", `Group ${group}${label}`),
    h("div", slices.filter(slice => slice.group === group).map(slice => {
      const lane = round.lanes[slice.lane], part = slice.to - slice.from;
      const kind = lane.drop ? "lost" : firstOwner(slice) !== slice.lane ? "moved" : "";
      return h(`a.slice.${kind}`, {href: `#peer/${lane.id}`, title: `${lane.name}: ${shareText(part)}`, style: `width:${percent(part)}`}, part > 0.006 * (lane.name ?? "").length && h("bdi", lane.name));
    })));
  return groups.map(group => same ? strip("", last, group) : [strip(", at first", first, group), strip(round.open ? ", now" : ", at the end", last, group)]);
}

function timeline(round) {
  const end = Math.max(round.wait_s, round.bin_s), across = seconds => percent(Math.min(1, seconds / end));
  const shares = round.lanes.map(() => 0);
  for (const slice of round.slices ?? []) shares[slice.lane] += slice.to - slice.from;
  const lanes = round.lanes.map((lane, i) => ({...lane, share: shares[i], up: atob(lane.up ?? ""), down: atob(lane.down ?? "")}));
  // Those who cost time come first, and those who were never in the round last.
  const rank = lane => lane.dropped_s ? 0 : lane.id === round.pace?.id ? 1 : lane.drop ? 3 : 2;
  lanes.sort((a, b) => rank(a) - rank(b) || (!round.open && a.up_mbit - b.up_mbit) || a.name.localeCompare(b.name));
  const bins = Math.max(1, largest(lanes, lane => lane.up.length));
  return h("div.scroll", h("div.timeline",
    h("div.lane.head", h("span", "Peer"), h("span.number", "Mbit/s ↑ / ↓"), h("span.number", "Share"),
      h("div.track", ticks(end, 8).filter(tick => tick < 0.97 * end).map(tick => h("span.tick", {style: `left:${across(tick)}`}, `${tick} s`)))),
    h("div.lanes",
      h("div.canvas",
        h("img", {src: heat(lanes, bins), alt: "How full each link was, over time", style: `width:${percent(bins * round.bin_s / end)}`}),
        round.floor_s < end && h("div.mark.floor", {style: `left:${across(round.floor_s)}`}, h("span", "floor")),
        (round.events ?? []).filter(event => !event.id).map(event => h(`div.mark.${event.kind}`, {style: `left:${across(event.at_s)}`}))),
      lanes.map(lane => h(`div.lane.${lane.id === round.pace?.id ? "pacing" : ""}`,
        peerLink(lane), h("span.number", `${figure(lane.up_mbit)} / ${figure(lane.down_mbit)}`), h("span.number", shareText(lane.share)),
        h("div.track", laneMarks(lane, across, end)))))));
}

function laneMarks(lane, across, end) {
  const noticedS = 0.5;
  if (lane.drop) return h(`div.span.${lane.dropped_s ? "dropped" : "absent"}`, {style: `left:${across(lane.dropped_s ?? 0)};right:0`, title: lane.drop}, lane.drop);
  return lane.handed_in_s > noticedS && h("div.span.absent", {style: `left:0;width:${across(lane.handed_in_s)}`}, lane.handed_in_s > end / 8 && "not handed in yet");
}

// heat paints all lanes as one small picture, which is far quicker than an element for each figure.
function heat(lanes, bins) {
  const rowsPerLane = 8, up = [37, 99, 235], down = [13, 168, 140];
  const picture = new ImageData(bins, rowsPerLane * lanes.length);
  const paint = (figures, colour, top) => {
    for (let bin = 0; bin < figures.length; bin++) {
      for (let row = top; row < top + 3; row++) picture.data.set([...colour, 2.55 * figures.charCodeAt(bin)], 4 * (row * bins + bin));
    }
  };
  lanes.forEach((lane, i) => {
    paint(lane.up, up, rowsPerLane * i + 1);
    paint(lane.down, down, rowsPerLane * i + 4);
  });
  const canvas = h("canvas", {width: picture.width, height: picture.height});
  canvas.getContext("2d", {willReadFrequently: true}).putImageData(picture, 0, 0);
  return canvas.toDataURL();
}
