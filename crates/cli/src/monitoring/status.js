// Polls status.json and renders it.

import { createCharts } from "./charts.js";
import { ABSENT, createElement, formatBytes, formatCount, formatRate, formatSeconds, updateChildren } from "./elements.js";

const REFRESH_MILLISECONDS = 1000;
const STALE_MILLISECONDS = 4000;
const REQUEST_TIMEOUT_MILLISECONDS = 8000;
const MAX_LISTED_PIN_COUNT = 8;
const UNHEALTHY_STATES = ["down", "catching up", "disk full", "no leader", "blocked", "not ready"];

const getElement = (id) => document.getElementById(id);
const main = document.querySelector("main");
// Aborted at sign-out, which ends the polling.
let session = new AbortController();
let updatedAt;
let failure = "";

function formatPinnedSnapshots(lease) {
  const ids = lease.pins.map((pin) => pin.snapshot_id);
  const parts = ids.slice(0, MAX_LISTED_PIN_COUNT);
  if (ids.length > parts.length) parts.push(`${ids.length - parts.length} more`);
  if (lease.min_pinned_snapshot_id != null) parts.push(`${lease.min_pinned_snapshot_id} and later`);
  return parts.join(", ") || ABSENT;
}

function sortByName(processes) {
  const getKey = ({ role, name }) => `${role} ${name}`;
  return processes.toSorted((left, right) => getKey(left).localeCompare(getKey(right), "en", { numeric: true }));
}

function createState(state) {
  return createElement("span", state, { class: UNHEALTHY_STATES.includes(state) ? "bad" : "good" });
}

// The first item of each row is its key. At phone width, each cell shows its heading beside it.
function renderTable(id, headings, rows) {
  const createCell = (cell, index) =>
    createElement("td", cell, { "data-heading": headings[index], class: cell === ABSENT ? "absent" : "" });
  const table = createElement("table", [
    createElement("tr", headings.map((heading) => createElement("th", heading)), { class: "headings" }),
    ...rows.map(([key, ...cells]) => createElement("tr", cells.map(createCell), { key: `row ${key}` })),
  ]);
  updateChildren(getElement(id), [rows.length ? table : createElement("p", "None", { class: "note" })]);
}

function renderProblems(problems) {
  const counts = new Map();
  const items = problems.map(({ code, severity, subject, message, remedy }) => {
    const key = `${code} ${subject}`;
    counts.set(key, (counts.get(key) ?? 0) + 1);
    const heading = createElement("strong", `${severity}: ${code.replaceAll("_", " ")}`);
    const parts = [heading, createElement("p", message), createElement("p", remedy, { class: "note" })];
    return createElement("li", parts, { class: severity, key: `${key} ${counts.get(key)}` });
  });
  if (!items.length) items.push(createElement("li", "The cluster is healthy.", { class: "good" }));
  updateChildren(getElement("problems"), items);
}

function renderNodes(nodes) {
  renderTable("nodes", ["Name", "Role", "State", "Address", "Failure domain", "Pages", "Used", "Free"],
    sortByName(nodes).map((node) => [
      `${node.role} ${node.name}`, node.name, node.role, createState(node.is_disk_full ? "disk full" : node.state),
      node.address || ABSENT, node.failure_domain ?? ABSENT,
      ...[formatCount(node.page_count), formatBytes(node.used_bytes), formatBytes(node.available_bytes)]
        .map((text) => (node.state === "down" ? ABSENT : text)),
    ]));
}

// One row for each client of a query service and each snapshot, with the age of its oldest statement.
function createClientPinRows({ statements, snapshot_clients, leases }) {
  const heldBytes = new Map(leases.flatMap((lease) => lease.pins).map((pin) => [pin.snapshot_id, pin.held_bytes]));
  const rows = new Map();
  for (const { service, snapshot_id, token, client, age_seconds } of [...snapshot_clients, ...statements]) {
    const key = `client ${service} ${snapshot_id} ${token} ${client}`;
    if (snapshot_id == null || rows.has(key)) continue;
    rows.set(key, [
      key, `client of ${service}`, ABSENT, snapshot_id, token ?? ABSENT, client ?? ABSENT,
      formatSeconds(age_seconds), formatBytes(heldBytes.get(snapshot_id)),
    ]);
  }
  return rows.values();
}

function renderPins(status, now) {
  const readers = status.mounts.filter((mount) => mount.state === "up").flatMap((mount) => mount.readers);
  const leaseRows = status.leases.flatMap((lease) => [
    [
      lease.lease_id, lease.holder, lease.is_revoked ? `${lease.lease_id} (revoked)` : lease.lease_id,
      formatPinnedSnapshots(lease), ABSENT, ABSENT,
      formatSeconds(lease.pinned_since && Math.max(now - Date.parse(lease.pinned_since), 0) / 1000),
      formatBytes(lease.held_bytes),
    ],
    ...readers.filter((reader) => reader.lease_id === lease.lease_id).map((reader) => [
      `${lease.lease_id} ${reader.snapshot_id} ${reader.pid}`, lease.holder, lease.lease_id, reader.snapshot_id, ABSENT,
      reader.pid ? `${reader.command ?? "unknown"} (pid ${reader.pid})` : "in another PID namespace",
      formatSeconds(reader.open_seconds),
      formatBytes(lease.pins.find((pin) => pin.snapshot_id === reader.snapshot_id)?.held_bytes),
    ]),
  ]);
  const tagRows = status.tags.map((tag) =>
    [`tag ${tag.name}`, `tag ${tag.name}`, ABSENT, tag.snapshot_id, ABSENT, ABSENT, ABSENT, formatBytes(tag.held_bytes)]);
  renderTable("pins", ["Holder", "Lease", "Snapshots", "Token", "Client or process", "Age", "Space held"],
    [...leaseRows, ...createClientPinRows(status), ...tagRows]);
  updateChildren(getElement("pinned-bytes"), [new Text(formatBytes(status.pinned_bytes))]);
}

function renderStatements(statements) {
  renderTable("statements", ["Id", "Token", "Client", "State", "Age", "Blocked by", "Tables", "SQL"],
    statements.map((statement) => [
      statement.id, statement.id, statement.token ?? ABSENT, statement.client ?? ABSENT, createState(statement.state),
      formatSeconds(statement.age_seconds), statement.blocked_by.join(", ") || ABSENT,
      statement.tables.join(", ") || ABSENT, createElement("code", statement.sql),
    ]));
}

function renderTopQueries(queries) {
  renderTable("top-queries", ["Total", "Calls", "Median", "p99", "Errors", "Token", "Execution", "SQL"],
    queries.map((query) => [
      `${query.token} ${query.template_id}`, formatSeconds(query.total_seconds), formatCount(query.calls),
      formatSeconds(query.p50_seconds), formatSeconds(query.p99_seconds), formatCount(query.errors), query.token,
      Object.entries(query.executions).filter(([, count]) => count)
        .map(([kind, count]) => `${formatCount(count)} ${kind}`).join(", ") || ABSENT,
      createElement("code", query.template),
    ]));
}

function renderQueryServices(services) {
  const headings = ["Queries", "Errors", "Median", "p99", "Running", "Queued", "Cache hits (1 min)", "Memory"];
  renderTable("query-services", ["Name", "State", "Database", ...headings],
    sortByName(services).map((service) => [
      service.name, service.name,
      createState(service.state === "up" && service.unready_reason ? "not ready" : service.state), service.database,
      ...[
        formatRate(service.queries_per_second), formatRate(service.errors_per_second),
        formatSeconds(service.p50_seconds), formatSeconds(service.p99_seconds),
        formatCount(service.running_count), formatCount(service.queued_count),
        service.cache_hit_ratio == null ? ABSENT : `${(service.cache_hit_ratio * 100).toFixed(1)}%`,
        formatBytes(service.memory_bytes),
      ].map((text) => (service.state === "down" ? ABSENT : text)),
    ]));
}

function renderDatabase(status) {
  const databases = getElement("databases");
  if ([...databases.options].map((option) => option.text).join() !== status.databases.join()) {
    databases.replaceChildren(...status.databases.map((name) => new Option(name)));
    databases.value = status.database;
  }
  const summary = {
    "Latest snapshot": status.latest_snapshot_id ?? ABSENT,
    "Data age": formatSeconds(status.data_age_seconds),
    "Active gateway": status.active_gateway ?? "none",
    "Statement commits/s": status.statement_commits_per_second?.toFixed(1) ?? ABSENT,
    "Size": formatBytes(status.size_bytes),
    "Retained snapshots": formatCount(status.retained_snapshot_count),
    "Chain depth": formatCount(status.layer_count),
    "Under-replicated pages": formatCount(status.under_replicated_page_count),
  };
  updateChildren(getElement("summary"), Object.entries(summary).map(([name, value]) =>
    createElement("div", [createElement("dt", name), createElement("dd", value)])));
  updateChildren(getElement("charts"), createCharts(status.history));
  renderStatements(status.statements);
  renderTopQueries(status.top_queries);
  renderTable("mounts", ["Name", "State", "Open files", "Cache hits (1 min)", "Reads", "Memory cache", "Disk cache"],
    sortByName(status.mounts).map((mount) => [
      mount.name, mount.name, createState(mount.state),
      ...[
        formatCount(mount.open_file_count),
        mount.cache_hit_ratio == null ? ABSENT : `${(mount.cache_hit_ratio * 100).toFixed(1)}%`,
        `${formatBytes(mount.read_bytes_per_second)}/s`,
        formatBytes(mount.cache_memory_bytes), formatBytes(mount.cache_disk_bytes),
      ].map((text) => (mount.state === "down" ? ABSENT : text)),
    ]));
  renderQueryServices(status.query_services);
  renderPins(status, Date.parse(status.observed_at));
}

// Without a metadata leader, `status` has only problems and nodes.
function renderStatus(status) {
  renderProblems(status.problems);
  renderNodes(status.nodes);
  if (status.database) renderDatabase(status);
  for (const element of document.querySelectorAll(".database")) element.hidden = !status.database;
  main.hidden = false;
  updatedAt = Date.now();
  getElement("updated").textContent = `Updated ${new Date().toLocaleTimeString()}`;
}

// Runs on its own timer, because a request to a paused server neither succeeds nor fails.
function renderError() {
  const ageMilliseconds = Date.now() - updatedAt;
  const isStale = !main.hidden && (ageMilliseconds > STALE_MILLISECONDS || Boolean(failure));
  const reason = failure || "The process that serves this page does not answer.";
  const message = isStale ? `Stale: these figures are ${Math.round(ageMilliseconds / 1000)} s old. ${reason}` : failure;
  updateChildren(getElement("error"), [new Text(message)]);
  getElement("error").hidden = !message;
  main.classList.toggle("stale", isStale);
}

function hideStatus() {
  main.hidden = getElement("databases").hidden = true;
  getElement("updated").textContent = "";
}

async function refreshStatus(token, signal) {
  const response = await fetch(`status.json${location.search}`, {
    headers: { authorization: `Bearer ${encodeURIComponent(token)}` },
    signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS)]),
  });
  const text = await response.text();
  signal.throwIfAborted();
  getElement("default-database").hidden = response.status !== 404;
  if ([401, 403].includes(response.status)) return signOut(text);
  if (response.status === 404) hideStatus();
  if (response.headers.get("content-type") !== "application/json") throw new Error(text);
  renderStatus(JSON.parse(text));
  failure = "";
}

async function pollStatus() {
  session.abort();
  session = new AbortController();
  const [token, signal] = [sessionStorage.getItem("token"), session.signal];
  getElement("login").hidden = Boolean(token);
  getElement("sign-out").hidden = !token;
  getElement("loading").hidden = !token;
  while (token && !signal.aborted) {
    try {
      await refreshStatus(token, signal);
    } catch (error) {
      if (!signal.aborted) failure = `Cannot read the status: ${error.message}`;
    }
    getElement("loading").hidden = true;
    renderError();
    await new Promise((resolve) => setTimeout(resolve, REFRESH_MILLISECONDS));
  }
}

function signOut(reason) {
  sessionStorage.removeItem("token");
  hideStatus();
  for (const element of main.querySelectorAll("[id]")) element.replaceChildren();
  getElement("default-database").hidden = true;
  failure = reason;
  pollStatus();
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  event.target.reset();
  failure = "";
  pollStatus();
});
getElement("sign-out").addEventListener("click", () => signOut(""));
getElement("databases").addEventListener("change", (event) => {
  location.search = new URLSearchParams({ database: event.target.value });
});
setInterval(renderError, 500);
pollStatus();
