"use strict";
// Building blocks. Text only ever becomes a text node, never markup: peers choose their own names.

const svgTags = new Set(["svg", "path"]);

// h("a.big.red", {href}, children...) makes an element. Null and false children are left out.
function h(selector, ...children) {
  const [tag, ...classes] = selector.split(".").filter(Boolean);
  const element = svgTags.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  if (classes.length) element.classList.add(...classes);
  if (children[0]?.constructor === Object) {
    for (const [name, value] of Object.entries(children.shift())) setAttribute(element, name, value);
  }
  for (const child of children.flat(Infinity)) {
    if (child != null && child !== false) element.append(child);
  }
  return element;
}

function setAttribute(element, name, value) {
  if (name === "style") element.style.cssText = value; // the page's policy forbids the attribute itself
  else if (value != null) element.setAttribute(name, value);
}

// patch makes the shown tree like a fresh one, and so keeps the reader's focus, selection and scrolling.
function patch(shown, fresh) {
  if (shown.nodeName !== fresh.nodeName) return shown.replaceWith(fresh);
  if (shown.nodeType === Node.TEXT_NODE) {
    if (shown.data !== fresh.data) shown.data = fresh.data;
    return;
  }
  for (const name of shown.getAttributeNames()) {
    if (!fresh.hasAttribute(name)) shown.removeAttribute(name);
  }
  for (const {name, value} of fresh.attributes) {
    if (shown.getAttribute(name) !== value) setAttribute(shown, name, value);
  }
  const old = [...shown.childNodes], wanted = [...fresh.childNodes];
  wanted.forEach((child, i) => old[i] ? patch(old[i], child) : shown.append(child));
  old.slice(wanted.length).forEach(child => child.remove());
}

const figure = n => n < 9.95 ? n.toFixed(1) : Math.round(n).toLocaleString("en");
const duration = s => s < 200 ? `${s < 99.95 ? s.toFixed(1) : figure(s)} s` : s < 7200 ? `${figure(s / 60)} min` : `${figure(s / 3600)} h`;
const size = bytes => bytes < 1e6 ? `${figure(bytes / 1e3)} KB` : bytes < 1e9 ? `${figure(bytes / 1e6)} MB` : `${figure(bytes / 1e9)} GB`;
const percent = part => `${(100 * part).toFixed(2)}%`;
const shareText = part => part ? `${(100 * part).toFixed(1)}%` : "–";
const clock = ms => ms ? new Date(ms).toLocaleString("en-GB", {month: "short", day: "numeric", hour: "2-digit", minute: "2-digit", second: "2-digit"}) : "–";
const counted = (count, noun) => `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
const largest = (items, of) => items.reduce((most, item) => Math.max(most, of(item)), 0);
const sum = (items, of) => items.reduce((total, item) => total + of(item), 0);
const timesFloor = round => round.floor_s ? `${(round.wait_s / round.floor_s).toFixed(2)} × floor` : "floor unknown";

// The tag bdi keeps a right-to-left name from reordering the words around it.
const peerLink = who => h("a.name", {href: `#peer/${who.id}`, title: who.name}, h("bdi", who.name || who.id));
const roundPath = round => `#round/${round.stage}/${round.step}`;
const roundLink = round => h("a", {href: roundPath(round)}, `stage ${round.stage}, step ${round.step}`);

// paceText is a pace's own words, with its peer as a link.
function paceText(pace) {
  const at = pace.name ? pace.text.lastIndexOf(` ${pace.name}`) + 1 : 0;
  return at ? [pace.text.slice(0, at), peerLink(pace), pace.text.slice(at + pace.name.length)] : pace.text;
}

const card = (title, aside, ...content) => h("section.card", h("header", h("h2", title), h("div.aside", aside)), content);
const tile = (label, value, note) => h("div.tile", h("div.label", label), h("div.value", value), h("div.note", note));
const legend = keys => h("div.legend", Object.entries(keys).map(([kind, text]) => h("span", h(`i.${kind}`), text)));
const nothing = text => h("p.nothing", text);
const table = (heads, rows) => h("div.scroll", h("table", h("thead", h("tr", heads)), h("tbody", rows)));

// ticks returns round numbers from 0 to the first one that is not below most.
function ticks(most, about = 4) {
  const rough = (most || 1) / about, power = 10 ** Math.floor(Math.log10(rough));
  const step = power * [1, 2, 5, 10].find(times => times * power >= rough);
  return Array.from({length: Math.ceil((most || 1) / step) + 1}, (_, i) => +(i * step).toPrecision(6));
}

// plot draws a scale from least to most, and whatever draw makes of the scale's top and bottom.
function plot(most, unit, draw, least = 0) {
  const step = ticks(Math.max(most - least, Math.abs(most) / 1000))[1], below = Math.floor(least / step);
  const marks = Array.from({length: Math.max(1, Math.ceil((most || +!least) / step) - below) + 1}, (_, i) => +((below + i) * step).toPrecision(6));
  const top = marks.at(-1), bottom = marks[0];
  return h("div.plot", marks.map(mark => h("div.rule", {style: `bottom:${percent((mark - bottom) / (top - bottom))}`}, h("span", `${mark}${unit}`))), draw(top, bottom));
}

// columns lays steps side by side, and numbers as many of them as fit.
function columns(steps, draw) {
  const leastColumns = 10, every = Math.ceil(steps.length / 20);
  return h("div.columns", {style: `grid-template-columns:repeat(${Math.max(leastColumns, steps.length)},1fr)`},
    steps.map((step, i) => h("div.column", draw(step, i), step % every === 0 && h("span", step))));
}
