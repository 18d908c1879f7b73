// Keys and names reach the page only as text nodes.
const REFRESH_MILLIS = 1000;
const PLOT = { left: 58, right: 550, top: 10, bottom: 165 };

const formatNumber = (value) => (value == null ? "–" : Math.round(value).toLocaleString("en"));

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.textContent = text;
  return shape;
}

const createRow = (className, cells) => createElement("tr", className, ...cells.map((cell) => createElement("td", "", cell)));

const setChildren = (id, children) => document.getElementById(id).replaceChildren(...children);

function combineFigures(nodes) {
  const figures = nodes.map((node) => node.figures).filter(Boolean);
  const sumField = (field) => figures.reduce((sum, each) => sum + each[field], 0);
  const maxField = (field) => Math.max(...figures.map((each) => each[field]));
  return figures.length === 0 ? {} : {
    replicaCount: sumField("replicaCount"),
    leaderCount: sumField("leaderCount"),
    maxLagEntries: maxField("maxLagEntries"),
    oldestMarkMillis: maxField("oldestMarkMillis"),
    ledgerEntryCount: sumField("ledgerEntryCount"),
    ledgerMib: sumField("ledgerBytes") / 2 ** 20,
  };
}

function createNodeRow(kind, name, state, nodes) {
  const readiness = nodes.every((node) => node.ready) ? "ready" : "unready";
  const figures = combineFigures(nodes);
  const fields = ["replicaCount", "leaderCount", "maxLagEntries", "oldestMarkMillis", "ledgerEntryCount", "ledgerMib"];
  return createRow(`${kind} ${readiness}`, [name, state, ...fields.map((field) => formatNumber(figures[field]))]);
}

function renderNodes(nodesBySite) {
  setChildren("nodes", [...nodesBySite].flatMap(([site, nodes]) => [
    createNodeRow("site", `Site ${site}`, `${nodes.filter((node) => node.ready).length} of ${nodes.length} ready`, nodes),
    ...nodes.map((node) => createNodeRow("node", node.name, node.state, [node])),
  ]));
}

function renderChart(id, samples, fields) {
  const peak = Math.max(2, ...samples.flatMap((sample) => fields.map((field) => sample[field] ?? 0)));
  const magnitude = 10 ** Math.floor(Math.log10(peak));
  const maxValue = Math.ceil(peak / magnitude / 2) * 2 * magnitude;
  const endMillis = samples.at(-1)?.timeMillis ?? Date.now();
  const startMillis = Math.min(samples[0]?.timeMillis ?? endMillis, endMillis - 60_000);
  const scaleX = (millis) => PLOT.left + ((PLOT.right - PLOT.left) * (millis - startMillis)) / (endMillis - startMillis);
  const scaleY = (value) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * value) / maxValue;
  const grid = [0, maxValue / 2, maxValue].flatMap((value) => [
    createShape("line", { x1: PLOT.left, x2: PLOT.right, y1: scaleY(value), y2: scaleY(value) }),
    createShape("text", { x: PLOT.left - 6, y: scaleY(value) + 4, "text-anchor": "end" }, formatNumber(value)),
  ]);
  const times = [[startMillis, "start"], [endMillis, "end"]].map(([millis, anchor]) =>
    createShape("text", { x: scaleX(millis), y: PLOT.bottom + 18, "text-anchor": anchor }, new Date(millis).toLocaleTimeString()));
  const series = fields.map((field, fieldIndex) => {
    const commands = samples.map((sample, index) => sample[field] == null
      ? ""
      : `${samples[index - 1]?.[field] == null ? "M" : "L"}${scaleX(sample.timeMillis)} ${scaleY(sample[field])}h0`);
    return createShape("path", { class: fieldIndex === 0 ? "first" : "second", d: commands.join("") });
  });
  setChildren(id, [...grid, ...times, ...series]);
}

function renderSummary(text, isHealthy) {
  const summary = document.getElementById("summary");
  summary.textContent = text;
  summary.className = isHealthy ? "good" : "bad";
}

function renderModel(model) {
  const nodesBySite = Map.groupBy(model.nodes.toSorted((first, second) => first.site.localeCompare(second.site)), (node) => node.site);
  const latest = model.samples.at(-1) ?? {};
  const ledgerSizes = [...nodesBySite.values()].map((nodes) => combineFigures(nodes).ledgerEntryCount ?? 0);
  renderSummary(model.summary, model.serving);
  setChildren("problems", model.problems.map((problem) => createElement("li", "", problem)));
  setChildren("tiles", [
    ["Goodput per second", latest.goodput],
    ["p50 in ms", latest.p50Millis],
    ["p99 in ms", latest.p99Millis],
    ["Oldest mark in ms", combineFigures(model.nodes).oldestMarkMillis],
    ["Ledger tokens per site", Math.max(...ledgerSizes)],
  ].map(([label, value]) => createElement("div", "tile", label, createElement("strong", "", formatNumber(value)))));
  renderChart("rate-chart", model.samples, ["goodput", "conflictRate"]);
  renderChart("latency-chart", model.samples, ["p50Millis", "p99Millis"]);
  renderNodes(nodesBySite);
  const keyRows = model.contendedKeys.map((each) => createRow("", [each.table, each.key, formatNumber(each.conflictCount)]));
  setChildren("keys", keyRows.length > 0 ? keyRows : [createRow("", ["No recent conflicts", "", ""])]);
}

async function refreshPage() {
  try {
    renderModel(await (await fetch("status.json")).json());
  } catch (error) {
    renderSummary(`These figures are stale, because wold status-page does not answer: ${error.message}`, false);
  }
  setTimeout(refreshPage, REFRESH_MILLIS);
}

refreshPage();
