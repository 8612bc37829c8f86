// How the training goes, and who has given what to it.

const lossText = loss => String(+loss.toPrecision(4));

const capitalized = text => text[0].toUpperCase() + text.slice(1);

function learningTiles({learning: {losses, held_out, samples, samples_per_s, finish_at_ms, unit}, learning_rate_factor}) {
  const last = losses?.at(-1), evaluated = held_out?.at(-1);
  return [
    tile("Loss", last ? lossText(last.loss) : "–", last ? `in step ${last.step}` : "no trainer has given one"),
    evaluated && tile("Held-out loss", lossText(evaluated.loss), `after step ${evaluated.step}`),
    tile(`${capitalized(unit)} a second`, samples_per_s ? figure(samples_per_s) : "–", "over the last few steps"),
    samples > 0 && tile(`${capitalized(unit)} so far`, samples.toLocaleString("en", {notation: "compact", maximumSignificantDigits: 4}), "in the whole run"),
    finish_at_ms > 0 && tile("Finishes", new Date(finish_at_ms).toLocaleDateString("en-GB", {dateStyle: "medium"}),
      `at ${new Date(finish_at_ms).toLocaleTimeString("en-GB", {timeStyle: "short"})}, at the recent speed`),
    learning_rate_factor !== 1 && tile("Learning rate", `× ${learning_rate_factor}`, "set by the organiser"),
  ];
}

// curveCard plots one figure of some points over their steps, on a scale that runs over a range.
function curveCard(title, aside, points, key, rangeOf) {
  if (!(points?.length > 1)) return null;
  const first = points[0].step, last = points.at(-1).step, [least, most] = rangeOf(points.map(point => point[key]));
  const place = (point, top, bottom) => `${(point.step - first) / (last - first)} ${(top - point[key]) / (top - bottom)}`;
  const line = (top, bottom) => points.filter(point => point[key] <= Math.max(top, most)).map(point => place(point, top, bottom)).join("L");
  return card(title, aside,
    plot(most, "", (top, bottom) =>
      h("svg.lines", {viewBox: "0 0 1 1", preserveAspectRatio: "none"}, h("path.up", {d: `M${line(top, bottom)}`})), least),
    h("div.caption.ends", h("span", `Step ${first}`), h("span", `Step ${last}`)));
}

const fromZero = values => [0, Math.max(...values)];

// A run's first losses are so high that they would flatten the rest, so they may lie above the scale, and are then left out.
const pastTheStart = values => [Math.min(...values), Math.max(...values.slice(Math.floor(values.length / 25)))];

function learningCards({learning: {losses, curve, held_out, speeds, unit}}) {
  const goesFurtherBack = curve?.length > 1 && !(losses?.length >= curve.length);
  return [
    goesFurtherBack && curveCard("Loss over the whole run", "The command swarmweave history has every step's.", curve, "loss", pastTheStart),
    curveCard("Loss", "The mean of what each step's trainers gave, by their weights.", losses, "loss", pastTheStart),
    curveCard("Held-out loss", "Of the archive's exports, over the whole run.", held_out, "loss", pastTheStart),
    curveCard(`${capitalized(unit)} a second`, "By the trainers' weights.", speeds, "samples_per_s", fromZero),
  ];
}

function contributionsView(contributions) {
  const mostRows = 1000;
  if (contributions.length === 0) return card("Contributions", "", nothing("No step has been counted yet."));
  const who = given => given.machines ? [h("bdi", given.name), `, with ${counted(given.machines, "machine")}`] : peerLink(given);
  const row = given => h("tr", h("td.number", given.rank), h("td", who(given)),
    [given.steps.toLocaleString("en"), figure(given.samples), shareText(given.share), figure(given.aggregated)].map(cell => h("td.number", cell)));
  return card(`What ${counted(contributions.length, "volunteer")} gave`, "Since the run began. It may be a few steps behind.",
    table([h("th.number", "#"), h("th", "Name"), ["Steps", capitalized(contributions[0].unit), "Of all", "Vectors aggregated"].map(text => h("th.number", text))],
      contributions.slice(0, mostRows).map(row)),
    contributions.length > mostRows && nothing("`swarmweave contributions` lists the rest."));
}
