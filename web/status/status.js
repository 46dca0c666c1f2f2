// Renders /status.json. All text goes into the page as text nodes, never as markup.

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const PLOT_AREA = { left: 66, right: 550, top: 12, bottom: 176 };
const GRID_LINE_COUNT = 4;
const MAX_UNSETTLED_SECONDS = 3;
const VERDICT_CLASSES = { valid: "good", invalid: "bad", unreachable: "bad" };

const formatNumber = (value, digitCount = 0) =>
  value?.toLocaleString("en-US", { maximumFractionDigits: digitCount }) ?? "–";
const formatTime = (seconds) => `${new Date(seconds * 1000).toISOString().slice(11, 19)} UTC`;
const isReachable = (replica) => replica.role !== "unreachable";

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}
const createElement = (tag, attributes, ...children) =>
  fillElement(document.createElement(tag), attributes, children);
const createShape = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

function renderCard(id, value, detail, stateClass = "") {
  const card = document.getElementById(id);
  card.className = `card ${stateClass}`;
  card.querySelector("strong").textContent = value;
  card.querySelector("p").textContent = detail;
}

// True if batches have recently arrived without a pause for MAX_UNSETTLED_SECONDS, and none has had a receipt since.
// A client repeats an unanswered batch sooner than that, so an isolated one has had its answer, such as `expired`.
function areBatchesUnsettled(samples) {
  const unsettledSamples = samples.slice(samples.findLastIndex((sample) => sample.p99_ms !== null) + 1);
  let [firstTime, lastTime] = [null, null];
  return unsettledSamples.some(({ time, submitted_batch_count }, index) => {
    if (submitted_batch_count === 0) return false;
    const followsPause = lastTime === null || unsettledSamples[index - 1].time - lastTime > MAX_UNSETTLED_SECONDS;
    if (followsPause) firstTime = time;
    lastTime = time;
    return time - firstTime >= MAX_UNSETTLED_SECONDS && samples.at(-1).time - time < 10 * MAX_UNSETTLED_SECONDS;
  });
}

// Returns why no payment settles although a replica leads, or null.
function findWriteProblem(status, voters, majority) {
  const leader = status.replicas.find((replica) => replica.id === status.leader);
  const affectedVoters = voters.filter((replica) => replica.write_problem);
  if (leader.write_problem) return `${leader.id}: ${leader.write_problem}`;
  if (affectedVoters.length > 0 && voters.filter(isReachable).length - affectedVoters.length < majority) {
    return `${affectedVoters[0].id}: ${affectedVoters[0].write_problem}`;
  }
  if (status.replicas.filter(isReachable).every((replica) => replica.is_draining)) return "every replica is draining";
  return areBatchesUnsettled(status.samples) ? "batches arrive, but none gets receipts" : null;
}

// Returns the headline, its cause and its style.
function assessAvailability(status, voters, healthyCount) {
  const majority = Math.floor(voters.length / 2) + 1;
  const reachableCount = voters.filter(isReachable).length;
  const shortfall = `${reachableCount} of ${voters.length} voters answer, and a majority is ${majority}`;
  if (!status.replicas.some(isReachable)) {
    return ["unreachable", "no replica answers; all are down, or this host is cut off from them", "bad"];
  }
  if (!status.leader) return ["no leader", shortfall, "bad"];
  const writeProblem = findWriteProblem(status, voters, majority);
  if (writeProblem) return ["not settling", writeProblem, "bad"];
  if (reachableCount < majority) return ["no majority", shortfall, "bad"];
  if (healthyCount < majority) return ["no healthy majority", "payments may have stopped", "bad"];
  // As in check-stop, a draining voter is about to stop.
  const servingCount = voters.filter((replica) => replica.is_healthy && !replica.is_draining).length;
  if (servingCount === voters.length) return ["healthy", "", "good"];
  if (servingCount <= majority) return ["degraded", "one more failure can stop payments", "bad"];
  return ["degraded", `further failures that it withstands: ${servingCount - majority}`, "warning"];
}

function renderAvailability(status) {
  const voters = status.replicas.filter((replica) => replica.is_voter);
  const healthyCount = voters.filter((replica) => replica.is_healthy).length;
  const [headline, cause, stateClass] = assessAvailability(status, voters, healthyCount);
  const summary = `${healthyCount} of ${voters.length} voters healthy, ${status.leader ?? "no replica"} leads`;
  renderCard("availability", headline, cause ? `${cause} · ${summary}` : summary, stateClass);
  return headline;
}

function renderValidator({ verdict, event_count, lag_ms, violations = [] }) {
  const detail =
    event_count === undefined ? "" : `${formatNumber(event_count)} steps checked, lag ${formatNumber(lag_ms)} ms`;
  renderCard("validator", verdict, detail, VERDICT_CLASSES[verdict] ?? "warning");
  document
    .getElementById("violations")
    .replaceChildren(
      ...violations.map(({ charged_replica, condition }) =>
        createElement("p", { class: "card bad" }, `Violation by ${charged_replica ?? "an unknown replica"}: ${condition}`),
      ),
    );
}

function createReplicaRows(replica) {
  const stateClass = !isReachable(replica) ? "bad" : replica.is_healthy && !replica.is_draining ? "good" : "warning";
  const cells = [
    replica.id,
    replica.is_draining ? "draining" : replica.role,
    formatNumber(replica.term),
    formatNumber(replica.lag_entry_count),
    isReachable(replica) ? `${formatNumber(replica.available_disk_bytes / 1e9)} GB` : "–",
  ];
  const rows = [createElement("tr", {}, ...cells.map((text) => createElement("td", {}, text)))];
  if (isReachable(replica) && replica.health_detail) {
    rows.push(createElement("tr", {}, createElement("td", { colspan: cells.length }, replica.health_detail)));
  }
  return createElement("tbody", { id: replica.id, class: stateClass }, ...rows);
}

function createSiteCard([site, replicas]) {
  const headings = ["Replica", "Role", "Term", "Lag", "Free disk"].map((text) => createElement("th", {}, text));
  const heading = createElement("thead", {}, createElement("tr", {}, ...headings));
  const table = createElement("table", {}, heading, ...replicas.map(createReplicaRows));
  return createElement("div", { class: "card" }, createElement("h2", {}, site), table);
}

// Returns 1, 2 or 5 times a power of ten, such that the grid lines cover `maxValue`.
function chooseGridStep(maxValue) {
  const minStep = Math.max(maxValue / GRID_LINE_COUNT, 1);
  const power = 10 ** Math.floor(Math.log10(minStep));
  return [1, 2, 5, 10].find((factor) => factor * power >= minStep) * power;
}

function renderPlot(id, samples, fieldNames) {
  const { left, right, top, bottom } = PLOT_AREA;
  const step = chooseGridStep(Math.max(...samples.flatMap((sample) => fieldNames.map((name) => sample[name]))));
  const [startTime, endTime] = [samples[0].time, samples.at(-1).time];
  const toX = (time) => right - ((endTime - time) / Math.max(endTime - startTime, 1)) * (right - left);
  const toY = (value) => bottom - (value / (step * GRID_LINE_COUNT)) * (bottom - top);
  const shapes = [
    createShape("text", { x: left, y: bottom + 18 }, formatTime(startTime)),
    createShape("text", { x: right, y: bottom + 18, "text-anchor": "end" }, formatTime(endTime)),
  ];
  for (let index = 0; index <= GRID_LINE_COUNT; index++) {
    const y = toY(index * step);
    shapes.push(
      createShape("line", { x1: left, x2: right, y1: y, y2: y }),
      createShape("text", { x: left - 6, y: y + 4, "text-anchor": "end" }, formatNumber(index * step)),
    );
  }
  fieldNames.forEach((name, seriesIndex) => {
    // A null value leaves a gap in the line.
    const segments = samples.map((sample, index) => {
      const command = (samples[index - 1]?.[name] ?? null) === null ? "M" : "L";
      return sample[name] === null ? "" : `${command}${toX(sample.time)} ${toY(sample[name])}h0`;
    });
    shapes.push(createShape("path", { class: `series-${seriesIndex}`, d: segments.join("") }));
  });
  document.getElementById(id).replaceChildren(...shapes);
}

function renderStatus(status) {
  const latest = status.samples.at(-1);
  document.getElementById("ledger").textContent =
    `${status.origin} · configuration ${status.configuration_number} · ` +
    `commit index ${formatNumber(status.commit_index)} · ${formatTime(status.time)}`;
  const availability = renderAvailability(status);
  renderValidator(status.validator);
  renderCard("throughput", formatNumber(latest.transfers_per_second), "receipted transfers per second");
  // Without a majority, replicas refuse clients before they count a batch.
  const isIdle = latest.submitted_batch_count === 0 && ["healthy", "degraded"].includes(availability);
  if (latest.p99_ms === null) renderCard("latency", "–", isIdle ? "no traffic" : "no receipts");
  else renderCard("latency", `${formatNumber(latest.p99_ms, 1)} ms`, `median ${formatNumber(latest.p50_ms, 1)} ms`);
  const sites = Map.groupBy(status.replicas, (replica) => replica.site);
  document.getElementById("sites").replaceChildren(...[...sites].map(createSiteCard));
  renderPlot("throughput-plot", status.samples, ["transfers_per_second"]);
  renderPlot("latency-plot", status.samples, ["p50_ms", "p99_ms"]);
}

async function refreshPage() {
  const banner = document.getElementById("connection-error");
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    renderStatus(await response.json());
    banner.hidden = true;
  } catch (error) {
    banner.textContent = `This page is out of date: ${error.message}`;
    banner.hidden = false;
  }
  document.body.classList.toggle("stale", !banner.hidden);
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

refreshPage();
