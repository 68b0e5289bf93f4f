// Renders status.json. Every value from the cluster becomes a text node, never markup.

const REFRESH_MILLISECONDS = 2000;
const MAX_LISTED_PIN_COUNT = 8;
const UNHEALTHY_STATES = ["down", "catching up"];
const ABSENT = "–";

const getElement = (id) => document.getElementById(id);
const main = document.querySelector("main");
let refreshTimer;

function createElement(tag, children, className) {
  const element = document.createElement(tag);
  element.append(...[children].flat());
  if (className) element.className = className;
  return element;
}

function formatCount(value) {
  return value == null ? ABSENT : Math.round(value).toLocaleString("en-US");
}

function formatBytes(value) {
  if (value == null) return ABSENT;
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const exponent = Math.min(Math.floor(Math.log2(Math.max(value, 1)) / 10), units.length - 1);
  return `${(value / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${units[exponent]}`;
}

function formatSeconds(value) {
  if (value == null) return ABSENT;
  if (value < 120) return `${value.toFixed(1)} s`;
  return value < 7200 ? `${Math.round(value / 60)} min` : `${(value / 3600).toFixed(1)} h`;
}

function formatPinnedSnapshots(lease) {
  const ids = lease.pins.map((pin) => pin.snapshot_id);
  const parts = ids.slice(0, MAX_LISTED_PIN_COUNT);
  if (ids.length > parts.length) parts.push(`${ids.length - parts.length} more`);
  if (lease.floor_snapshot_id != null) parts.push(`${lease.floor_snapshot_id} and later`);
  return parts.join(", ") || ABSENT;
}

function sortByName(processes) {
  const getKey = ({ role, name }) => `${role} ${name}`;
  return processes.toSorted((left, right) => getKey(left).localeCompare(getKey(right), "en", { numeric: true }));
}

function renderTable(id, headings, rows) {
  const createRow = (tag, cells) => createElement("tr", cells.map((cell) => createElement(tag, cell)));
  const table = createElement("table", [createRow("th", headings), ...rows.map((row) => createRow("td", row))]);
  getElement(id).replaceChildren(rows.length ? table : createElement("p", "None", "note"));
}

function listProblems(status) {
  const unhealthyNodes = status.nodes.filter((node) => UNHEALTHY_STATES.includes(node.state));
  return [
    ...status.problems.map((problem) => `${problem.message}. ${problem.remedy}`),
    !status.active_gateway && "No gateway is active.",
    status.active_gateway && !status.nodes.some((node) => node.state === "standby") && "No gateway stands by.",
    status.is_gateway_recovering && `${status.active_gateway} is recovering, so writes wait.`,
    status.under_replicated_page_count > 0 && "Some pages have fewer than three copies.",
    ...unhealthyNodes.map((node) => `${node.name} is ${node.state}.`),
  ].filter(Boolean);
}

function renderStatus(status) {
  const databases = getElement("databases");
  if ([...databases.options].map((option) => option.text).join() !== status.databases.join()) {
    databases.replaceChildren(...status.databases.map((name) => new Option(name)));
    databases.value = status.database;
  }
  const problems = listProblems(status).map((text) => createElement("li", text, "bad"));
  if (!problems.length) problems.push(createElement("li", "The cluster is healthy.", "good"));
  getElement("problems").replaceChildren(...problems);

  const summary = {
    "Latest snapshot": status.latest_snapshot_id ?? ABSENT,
    "Seal age": formatSeconds(status.seal_age_seconds),
    "Ingested rows/s": formatCount(status.ingested_rows_per_second),
    "Statement commits/s": status.statement_commits_per_second?.toFixed(1) ?? ABSENT,
    "Size": formatBytes(status.size_bytes),
    "Retained snapshots": formatCount(status.retained_snapshot_count),
    "Chain depth": formatCount(status.layer_count),
    "Under-replicated pages": formatCount(status.under_replicated_page_count),
  };
  getElement("summary").replaceChildren(...Object.entries(summary).map(([name, value]) =>
    createElement("div", [createElement("dt", name), createElement("dd", value)])));

  renderTable("nodes", ["Name", "Role", "State", "Address", "Failure domain", "Pages", "Used", "Free"],
    sortByName(status.nodes).map((node) => [
      node.name, node.role,
      createElement("span", node.state, UNHEALTHY_STATES.includes(node.state) ? "bad" : "good"),
      node.address, node.failure_domain ?? ABSENT,
      ...[formatCount(node.page_count), formatBytes(node.used_bytes), formatBytes(node.available_bytes)]
        .map((text) => (node.state === "down" ? ABSENT : text)),
    ]));
  renderTable("mounts", ["Name", "Open files", "Cache hits (1 min)", "Reads", "Memory cache", "Disk cache"],
    sortByName(status.mounts).map((mount) => [
      mount.name, formatCount(mount.open_file_count),
      mount.cache_hit_ratio == null ? ABSENT : `${(mount.cache_hit_ratio * 100).toFixed(1)}%`,
      `${formatBytes(mount.read_bytes_per_second)}/s`,
      formatBytes(mount.cache_memory_bytes), formatBytes(mount.cache_disk_bytes),
    ]));
  renderTable("pins", ["Holder", "Lease", "Snapshots", "Pinned since", "Space held"], [
    ...status.leases.map((lease) => [
      lease.holder, lease.is_revoked ? `${lease.lease_id} (revoked)` : lease.lease_id,
      formatPinnedSnapshots(lease),
      lease.pinned_since ? new Date(lease.pinned_since).toLocaleString() : ABSENT,
      formatBytes(lease.held_bytes),
    ]),
    ...status.tags.map((tag) => [`tag ${tag.name}`, ABSENT, tag.snapshot_id, ABSENT, formatBytes(tag.held_bytes)]),
  ]);
  getElement("updated").textContent = `Updated ${new Date().toLocaleTimeString()}`;
}

function showError(message) {
  getElement("error").textContent = message;
  getElement("error").hidden = !message;
  main.classList.toggle("stale", Boolean(message));
}

async function refreshStatus() {
  const token = sessionStorage.getItem("token");
  getElement("login").hidden = Boolean(token);
  if (!token) {
    main.hidden = getElement("databases").hidden = true;
    return;
  }
  try {
    const headers = { authorization: `Bearer ${encodeURIComponent(token)}` };
    const response = await fetch(`status.json${location.search}`, { headers, signal: AbortSignal.timeout(15000) });
    if (response.status === 401) {
      sessionStorage.removeItem("token");
      showError(await response.text());
      return refreshStatus();
    }
    if (!response.ok) throw new Error(await response.text());
    renderStatus(await response.json());
    main.hidden = getElement("databases").hidden = false;
    showError("");
  } catch (error) {
    showError(`Cannot read the status: ${error.message}`);
  }
  clearTimeout(refreshTimer);
  refreshTimer = setTimeout(refreshStatus, REFRESH_MILLISECONDS);
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  event.target.reset();
  refreshStatus();
});
getElement("databases").addEventListener("change", (event) => {
  location.search = new URLSearchParams({ database: event.target.value });
});
refreshStatus();
