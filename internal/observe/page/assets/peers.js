// The list of peers, and one peer's history.

const listing = {search: "", by: "up_mbit", descending: false, rows: 100};

const peerColumns = {
  name: "Name", state: "State", stage: "Stage", up_mbit: "Up, Mbit/s", down_mbit: "Down, Mbit/s",
  bits: "Bits", noise: "Noise", size: "Size", agreement: "Agreement", share: "Share", rounds: "Rounds", missed: "Missed", weight: "Weight", remark: "Remark",
};
const targetColumns = new Set(["bits", "noise"]);
const trainingColumns = new Set(["size", "agreement"]);
const textColumns = new Set(["name", "state", "remark"]);

const stateBadge = peer => h(`span.badge.${peer.state}`, peer.state);
const linkFigure = mbit => mbit ? figure(mbit) : "–";
const noiseText = noise => noise ? `${(100 * noise).toPrecision(2)}%` : "–";
const measureText = measure => measure ? measure.toFixed(2) : "–";

function peersView(peers) {
  const words = listing.search.toLowerCase().split(/\s+/), {by} = listing;
  const order = (a, b) => (textColumns.has(by) ? a[by].localeCompare(b[by]) : a[by] - b[by]) * (listing.descending ? -1 : 1);
  const found = peers.map(peer => ({name: peer.id, remark: "", bits: 0, noise: 0, size: 0, agreement: 0, ...peer}))
    .filter(peer => words.every(word => `${peer.name} ${peer.id} ${peer.state} stage:${peer.stage} ${peer.remark}`.toLowerCase().includes(word)))
    .sort((a, b) => (a.state === "departed") - (b.state === "departed") || order(a, b));
  const hasTarget = peers.some(peer => peer.bits), isMeasured = peers.some(peer => peer.size || peer.agreement);
  const isShown = column => (hasTarget || !targetColumns.has(column)) && (isMeasured || !trainingColumns.has(column));
  const heads = Object.entries(peerColumns).filter(([column]) => isShown(column)).map(([column, text]) => h(textColumns.has(column) ? "th" : "th.number",
    h("button", {"data-sort": column}, text, column === by && (listing.descending ? " ↓" : " ↑"))));
  const row = peer => h("tr", h("td", peerLink(peer)), h("td", stateBadge(peer)),
    [peer.stage < 0 ? "–" : peer.stage, linkFigure(peer.up_mbit), linkFigure(peer.down_mbit),
      ...hasTarget ? [linkFigure(peer.bits), noiseText(peer.noise)] : [], ...isMeasured ? [peer.size, peer.agreement].map(measureText) : [],
      shareText(peer.share), peer.rounds, peer.missed || "–", figure(peer.weight)]
      .map(cell => h("td.number", cell)),
    h("td.note", peer.remark));
  const departed = found.filter(peer => peer.state === "departed").length;
  return card([counted(found.length - departed, "peer"), departed > 0 && `, and ${departed} departed`],
    h("input", {type: "search", value: listing.search, placeholder: "Name, state or stage:3", "aria-label": "Search"}),
    table(heads, found.slice(0, listing.rows).map(row)),
    found.length > listing.rows && h("button.button.more", `Show more of the other ${found.length - listing.rows}`));
}

document.addEventListener("input", ({target}) => {
  listing.search = target.value;
  refresh();
});

document.addEventListener("click", ({target}) => {
  const by = target.dataset.sort;
  if (by) Object.assign(listing, {by, descending: by === listing.by && !listing.descending});
  else if (target.matches(".more")) listing.rows += 500;
  else return;
  refresh();
});

function peerView(peer) {
  if (!peer) return card("No such peer", "", nothing("It left long ago, or before this coordinator started."));
  const remark = peer.state === "departed" ? `Last seen ${clock(peer.seen_at_ms)}.` : peer.remark;
  return [
    card([h("bdi", peer.name ?? peer.id), " ", stateBadge(peer)], peer.id, remark && h("p", remark)),
    h("section.tiles",
      tile("Stage", peer.stage < 0 ? "–" : peer.stage, `in group ${peer.group}`),
      tile("Uplink", linkFigure(peer.up_mbit), peer.measured ? "Mbit/s" : "Mbit/s, a guess"),
      tile("Downlink", linkFigure(peer.down_mbit), peer.measured ? "Mbit/s" : "Mbit/s, a guess"),
      peer.bits && tile("Precision", `${figure(peer.bits)} bits`, peer.noise ? `a value, which adds ${noiseText(peer.noise)} to the noise` : "a value"),
      peer.size && tile("Size", measureText(peer.size), "of its last gradient, over the usual"),
      peer.agreement && tile("Agreement", measureText(peer.agreement), "its cosine to the others' gradients"),
      tile("Share", shareText(peer.share), "of a vector is its to reduce"),
      tile("Rounds", peer.rounds, `and ${peer.missed} missed`),
      tile("Weight", figure(peer.weight), "in all its rounds")),
    card("Its link, as estimated", legend({up: "uplink", down: "downlink"}), linkHistory(peer)),
    h("div.pair",
      card("Its weight in each step", legend({floor: "counted", aborted: "dropped"}), partBars(peer, part => part.weight, "")),
      card("Its share in each step", "", partBars(peer, part => 100 * part.share, "%"))),
    card("Why it was dropped", "", absences(peer)),
  ];
}

function linkHistory({readings, seen_at_ms: endMs}) {
  if (!readings) return nothing("Its link has not been measured.");
  const startMs = readings[0].at_ms, across = ms => (ms - startMs) / Math.max(1, endMs - startMs);
  const line = (direction, top) => h(`path.${direction}`, {
    d: readings.map((reading, i) => `${i ? `H${across(reading.at_ms)}V` : "M0 "}${1 - reading[`${direction}_mbit`] / top}`).join("") + "H1",
  });
  return [
    plot(largest(readings, reading => Math.max(reading.up_mbit, reading.down_mbit)), "", top =>
      h("svg.lines", {viewBox: "0 0 1 1", preserveAspectRatio: "none"}, line("down", top), line("up", top))),
    h("div.caption.ends", h("span", clock(startMs)), h("span", "Mbit/s. A link that rounds never fill may be faster than this."), h("span", clock(endMs))),
  ];
}

function partBars({parts}, of, unit) {
  if (!parts) return nothing("It has not been in a round yet.");
  return plot(largest(parts, of), unit, top => columns(parts.map(part => part.step), (step, i) =>
    h("a.bar", {href: roundPath(parts[i]), title: `Step ${step}: ${parts[i].dropped ? "dropped" : figure(of(parts[i])) + unit}`},
      h(parts[i].dropped ? "i.aborted" : "i.floor", {style: `height:${percent(parts[i].dropped ? 0.06 : of(parts[i]) / top)}`}))));
}

function absences(peer) {
  if (!peer.absences) return nothing("It never was.");
  return h("ul.events", peer.absences.toReversed().map(({stage, from_step, to_step, reason, detail}) => h("li",
    h("span.where", roundLink({stage, step: from_step}), to_step > from_step && ` to ${to_step}`),
    h("span", h("span.badge.silent", reason.replaceAll("_", " ")), " ", detail))));
}

const tallyLines = tallies => tallies.map(({text, machines}) => h("div", h("bdi", text), ` (${machines})`));

function failuresCard({failures}) {
  const row = failure => h("tr", [failure.failing, failure.machines, failure.times].map(count => h("td.number", count)),
    h("td", {style: "white-space:normal;overflow-wrap:anywhere;min-width:20em"}, h("bdi", failure.text)), h("td", clock(failure.last_at_ms)),
    h("td", tallyLines(failure.gpus)), h("td", tallyLines(failure.releases)), h("td", failure.some.map(who => h("div", h("bdi", who.name)))));
  return failures && card("Why volunteers fail", "Each one's last error of the past day, in its own words.",
    table([["Still failing", "Machines", "Failures"].map(text => h("th.number", text)), ["Error", "Last", "GPUs", "Releases", "Such as"].map(text => h("th", text))],
      failures.map(row)));
}

const machinesCard = ({gpus, releases}) => gpus && card("Volunteers' machines", "By their own word.",
  table([h("th", "GPUs"), h("th", "Releases")], h("tr", h("td", tallyLines(gpus)), h("td", tallyLines(releases)))));
