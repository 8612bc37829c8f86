// How the training goes, and who has given what to it.

const lossText = loss => String(+loss.toPrecision(4));

const capitalized = text => text[0].toUpperCase() + text.slice(1);

function learningTiles({learning: {losses, held_out, samples_per_s, unit}, learning_rate_factor}) {
  const last = losses?.at(-1), evaluated = held_out?.at(-1);
  return [
    tile("Loss", last ? lossText(last.loss) : "–", last ? `in step ${last.step}` : "no trainer has given one"),
    evaluated && tile("Held-out loss", lossText(evaluated.loss), `after step ${evaluated.step}`),
    tile(`${capitalized(unit)} a second`, samples_per_s ? figure(samples_per_s) : "–", "over the last few steps"),
    learning_rate_factor !== 1 && tile("Learning rate", `× ${learning_rate_factor}`, "set by the organiser"),
  ];
}

// curveCard plots one figure of some points over their steps.
function curveCard(title, aside, points, key) {
  if (!(points?.length > 1)) return null;
  const first = points[0].step, last = points.at(-1).step;
  const place = (point, top) => `${(point.step - first) / (last - first)} ${1 - Math.max(0, point[key]) / top}`;
  return card(title, aside,
    plot(largest(points, point => point[key]), "", top =>
      h("svg.lines", {viewBox: "0 0 1 1", preserveAspectRatio: "none"}, h("path.up", {d: `M${points.map(point => place(point, top)).join("L")}`}))),
    h("div.caption.ends", h("span", `Step ${first}`), h("span", `Step ${last}`)));
}

const learningCards = ({learning: {losses, held_out, speeds, unit}}) => [
  curveCard("Loss", "The mean of what each step's trainers gave, by their weights.", losses, "loss"),
  curveCard("Held-out loss", "Of the archive's exports, over the whole run.", held_out, "loss"),
  curveCard(`${capitalized(unit)} a second`, "By the trainers' weights.", speeds, "samples_per_s"),
];

function contributionsView(contributions) {
  const mostRows = 1000;
  if (contributions.length === 0) return card("Contributions", "", nothing("No step has been counted yet."));
  const who = given => given.machines ? [h("bdi", given.name), `, with ${counted(given.machines, "machine")}`] : peerLink(given);
  const row = (given, i) => h("tr", h("td.number", i + 1), h("td", who(given)),
    [given.steps.toLocaleString("en"), figure(given.samples), shareText(given.share), figure(given.aggregated)].map(cell => h("td.number", cell)));
  return card(`What ${counted(contributions.length, "volunteer")} gave`, "Since the run began. It may be a few steps behind.",
    table([h("th.number", "#"), h("th", "Name"), ["Steps", capitalized(contributions[0].unit), "Of all", "Vectors aggregated"].map(text => h("th.number", text))],
      contributions.slice(0, mostRows).map(row)),
    contributions.length > mostRows && nothing("`swarmweave contributions` lists the rest."));
}
