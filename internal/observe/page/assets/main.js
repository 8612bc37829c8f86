// Chooses the view by the address, and keeps it up to date.

const saved = JSON.parse(document.getElementById("answers").textContent); // null on a live page

async function ask(path) {
  if (saved) return saved[path];
  const response = await fetch(`api/${path}`, {signal: AbortSignal.timeout(5000)});
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

// view returns the tab that the address belongs to, and its content.
async function view(run) {
  const [name, first, second] = location.hash.slice(1).split("/");
  switch (name) {
    case "round": {
      const usual = run.pacing ?? {stage: 0, step: run.step};
      const [stage, step] = second ? [+first || 0, +second || 0] : [usual.stage, usual.step];
      return ["round", roundView(run, await ask(`round/${stage}/${step}`), stage, step)];
    }
    case "peers": return ["peers", peersView(await ask("peers"))];
    case "peer": return ["peers", peerView(await ask(`peer/${encodeURIComponent(first || 0)}`))];
    case "contributions": return ["contributions", contributionsView(await ask("contributions"))];
    case "plans": return ["plans", plansView(await ask("plans"))];
    default: return ["overview", overviewView(run)];
  }
}

function frame(run, tab, content) {
  const tabs = {overview: "Overview", round: "Timeline", peers: "Peers", contributions: "Contributions", plans: "Plans"};
  return h("div", {id: "page", "data-shows": location.hash},
    h("nav",
      h("b", "Swarmweave"), h(`span.run.${run.health.verdict}`, h("i.dot"), run.name),
      h("span.note", `${counted(run.stages.length, "stage")} of ${size(run.vector_bytes)}`),
      h("div.tabs", Object.entries(tabs).map(([name, text]) => h(`a.${name === tab ? "current" : ""}`, {href: `#${name}`}, text))),
      h("span.note", saved ? `Saved ${clock(run.at_ms)}` : [`Live, ${clock(run.at_ms)} · `, h("a", {href: "saved.html", download: "swarmweave.html"}, "Save")])),
    h("main", content));
}

let refreshes = 0;

async function refresh() {
  const mine = ++refreshes, page = document.getElementById("page");
  try {
    const run = await ask("overview"), [tab, content] = await view(run);
    if (mine !== refreshes) return; // a later one has overtaken it
    patch(page, frame(run, tab, content));
    document.title = `${verdicts[run.health.verdict]} · ${run.name} · Swarmweave`;
  } catch (error) {
    // A page that has gone stale must not go on saying "Healthy".
    if (mine !== refreshes || page.matches(".stale")) return;
    page.classList.add("stale");
    page.append(h("div.alarm", `The coordinator does not answer, so this page is out of date. It will try again. (${error.message.trim()})`));
    document.title = "No answer · Swarmweave";
  }
}

async function keepUp() {
  if (!document.hidden || refreshes === 0) await refresh();
  if (!saved) setTimeout(keepUp, 1000);
}

addEventListener("hashchange", () => refresh().then(() => scrollTo(0, 0)));
keepUp();
