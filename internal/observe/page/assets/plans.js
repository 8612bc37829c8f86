// The plans' history.

function plansView(plans) {
  if (plans.length === 0) return card("Plans", "", nothing("The first plan is made when a peer joins."));
  const count = groups => sum(groups ?? [], peers => peers), widest = largest(plans, plan => sum(plan.stages, count)) || 1;
  const crowd = ({count, some = []}) => h("td.crowd", count === 0 ? "–" : [h("b", count), some.map((who, i) => [i ? ", " : " ", peerLink(who)]), count > some.length && " …"]);
  const layout = plan => h("div.layout", plan.stages.map((groups, stage) =>
    h("div.slice", {style: `width:${percent(count(groups) / widest)}`, title: `Stage ${stage}, in groups of ${(groups ?? []).join(", ")}`},
      count(groups) > widest / 16 && count(groups))));
  const row = plan => h("tr",
    [h("b", plan.version), plan.first_step, sum(plan.stages, count)].map(cell => h("td.number", cell)),
    h("td.note", clock(plan.at_ms)), h("td", layout(plan)), crowd(plan.joined), crowd(plan.left), crowd(plan.moved),
    h("td", plan.controls?.join(", ") ?? "–"));
  return card("Plans", "Newest first. A plan is in force from its first step until a newer one's.",
    table([
      ["Plan", "From step", "Peers"].map(text => h("th.number", text)),
      ["Made", "Peers in each stage", "Joined", "Left", "Changed stage", "The organiser"].map(text => h("th", text)),
    ], plans.toReversed().map(row)));
}
