// The operator's page. Names come from users and neighbours, so they enter the DOM only as text nodes.

import { describeRelation, drawExplanation, formatChannels } from "./graph.js";

const REFRESH_INTERVAL_MS = 2000;
const MAX_ROW_COUNT = 200;
const PRESENCE_ORDER = ["offline", "absent", "online"];

const findElement = (selector) => document.querySelector(selector);
const getEntry = (entries, name) => (entries && Object.hasOwn(entries, name) ? entries[name] : undefined);

let credentials = null;
let saved = null;
let renderedState = "";
let refreshNumber = 0;
const expandedTables = new Set();

class ApiError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

async function sendRequest(resource, { headers, ...options } = {}) {
  const response = await fetch(`v1/operators/${encodeURIComponent(credentials.operator)}/${resource}`, {
    ...options,
    headers: { ...headers, Authorization: `Bearer ${credentials.token}` },
  });
  const body = await response.json();
  if (!response.ok) throw new ApiError(response.status, body.error);
  return { body, entityTag: response.headers.get("ETag") };
}

// Resolves to null if the agent has no answer to give.
async function readOptional(resource) {
  try {
    return (await sendRequest(resource)).body;
  } catch (error) {
    if (error.status === 404 || error.status === 503) return null;
    throw error;
  }
}

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

function createButton(label, handleClick) {
  const button = createElement("button", "", label);
  button.addEventListener("click", () => handleClick(button));
  return button;
}

const createNote = (text, className = "muted") => createElement("p", className, text);

function formatNames(names) {
  return names.slice(0, 8).join(", ") + (names.length > 8 ? ` and ${names.length - 8} more` : "");
}

function createTable(header, rows) {
  const createRow = (tag, values) => createElement("tr", "", ...values.map((v) => createElement(tag, "", v)));
  const table = createElement("table", "", createRow("th", header));
  const appendRows = (...range) => rows.slice(...range).forEach((row) => table.append(createRow("td", row)));
  const isTruncated = rows.length > MAX_ROW_COUNT && !expandedTables.has(header.join());
  appendRows(0, isTruncated ? MAX_ROW_COUNT : rows.length);
  if (!isTruncated) return table;
  const expandTable = (button) => {
    expandedTables.add(header.join());
    appendRows(MAX_ROW_COUNT);
    button.remove();
  };
  return createElement("div", "", table, createButton(`Show all ${rows.length}`, expandTable));
}

function renderSection(id, isVisible, title, ...children) {
  const section = findElement(`#${id}`);
  section.hidden = !isVisible;
  section.replaceChildren(...(isVisible ? [createElement("h2", "", title), ...children] : []));
}

function showError(message) {
  findElement("#error").hidden = !message;
  findElement("#error").textContent = message;
}

function renderSummary(status, result) {
  const verdict = result?.status ?? "unknown";
  const figures = [
    ["Result", verdict, verdict],
    ["Epoch", result?.epoch ?? "unknown"],
    ["Saved revision", status.saved_revision],
    ["Covered revision", status.covered_revision],
    ["Agent", status.state],
  ].map(([label, value, className]) =>
    createElement("div", "", createElement("dt", "", label), createElement("dd", className, value)),
  );
  const notes = [
    !result && "The agent cannot establish the latest epoch, so no channels are shown.",
    status.saved_revision > status.covered_revision &&
      `Revision ${status.saved_revision} is saved and waits for an epoch.`,
    status.waiting_for.length && `Waiting for ${formatNames(status.waiting_for)}.`,
    status.lost_revisions &&
      `Revisions ${status.lost_revisions.join(" to ")} are lost. Restore a backup, or apply the whole document.`,
  ].filter(Boolean);
  findElement("#summary").replaceChildren(
    createElement("dl", "", ...figures),
    ...notes.map((note) => createNote(note, "pending")),
  );
}

function renderCells(content, result) {
  // Declaring a constraint shares its cell.
  const audiences = new Map(Object.entries(content.cells).map(([name, cell]) => [name, new Set(cell.shared_with)]));
  for (const { cells } of Object.values(content.constraints ?? {})) {
    audiences.get(cells[0]).add(cells[1].split("/")[0]);
  }
  const rows = Object.entries(content.cells).map(([name, cell]) => [
    name,
    createElement("strong", "", getEntry(result?.assignment, name) ?? "–"),
    formatChannels(cell.channels),
    formatNames([...audiences.get(name)].sort()) || createElement("span", "muted", "private"),
  ]);
  const body = rows.length
    ? createTable(["Cell", "Channel", "Can use", "Shared with"], rows)
    : createNote("No cells yet. Load them with chanmesh apply.");
  renderSection("cells", true, "Cells and channels", body);
}

function renderRetuning(status) {
  const rows = Object.entries(status.retuned).map(([cell, channels]) => [cell, ...channels]);
  const title = rows.length ? `Last retuning: epoch ${status.retuned_epoch}` : "Last retuning";
  const body = rows.length ? createTable(["Cell", "From", "To"], rows) : createNote("No cell has been retuned.");
  renderSection("retuned", true, title, body);
}

function renderNeighbours(status) {
  const rows = Object.entries(status.neighbours)
    .sort((a, b) => PRESENCE_ORDER.indexOf(a[1]) - PRESENCE_ORDER.indexOf(b[1]) || a[0].localeCompare(b[0]))
    .map(([name, presence]) => [name, createElement("span", presence, presence)]);
  const body = rows.length ? createTable(["Operator", "Presence"], rows) : createNote("No neighbours.");
  renderSection("neighbours", true, "Neighbours", body);
}

function renderUnbound(status, content) {
  const rows = status.unbound.map((name) => {
    const constraint = getEntry(content.constraints, name);
    return constraint ? [name, ...constraint.cells, describeRelation(constraint)] : [name, "", "", "removed"];
  });
  renderSection(
    "unbound",
    rows.length,
    "Unbound constraints",
    createNote("These are not enforced until the neighbour shares the cell."),
    createTable(["Constraint", "Your cell", "Neighbour's cell", "Requirement"], rows),
  );
}

async function acceptRequest({ operator, cell }, button) {
  button.disabled = true;
  const sharedWith = [...(saved.body.cells[cell].shared_with ?? []), operator];
  try {
    await sendRequest("document", {
      method: "PATCH",
      headers: { "Content-Type": "application/merge-patch+json", "If-Match": saved.entityTag },
      body: JSON.stringify({ cells: { [cell]: { shared_with: sharedWith } } }),
    });
    await refreshPage();
  } catch (error) {
    button.replaceWith(createElement("span", "unsatisfiable", `Not confirmed: ${error.message}`));
    renderedState = "";
  }
}

function renderRequests(status, content) {
  const rows = status.consent_requests.map((request) => {
    const cell = getEntry(content.cells, request.cell);
    let action = createButton("Accept", (button) => acceptRequest(request, button));
    if (!cell) action = createElement("span", "muted", "no such cell");
    else if (cell.shared_with?.includes(request.operator)) action = createElement("span", "muted", "accepted");
    const reference = `${request.operator}/${request.constraint.cells[0]}`;
    return [request.name, reference, request.cell, describeRelation(request.constraint), action];
  });
  renderSection(
    "requests",
    rows.length,
    "Waiting for your consent",
    createNote("Accepting shares the cell: the neighbour sees its channel, and all its constraints on the cell bind."),
    createTable(["Constraint", "Neighbour's cell", "Your cell", "Requirement", ""], rows),
  );
}

function renderExplanation(result, explanation) {
  const children = [];
  if (!explanation?.is_complete) children.push(createNote("The trace is incomplete: entries may be missing.", "pending"));
  if (explanation) {
    const graph = drawExplanation(explanation);
    if (graph.querySelector("g")) children.push(graph);
    else if (explanation.is_complete) children.push(createNote("None of your entries takes part."));
    if (explanation.neighbours.length) {
      children.push(createNote(`Neighbours to call: ${explanation.neighbours.join(", ")}`, ""));
    }
  }
  const title = `Why epoch ${explanation?.epoch ?? result?.epoch} is unsatisfiable`;
  renderSection("explanation", result?.status === "unsatisfiable", title, ...children);
}

async function loadState() {
  // The read comes first, because it brings the status up to the latest epoch.
  const result = await readOptional("assignment?timeout=2");
  const { body: status } = await sendRequest("status");
  const isCurrent = saved?.entityTag === `"${status.saved_revision}"`;
  const latest = isCurrent ? saved : await sendRequest("document");
  const explanation = result?.status === "unsatisfiable" ? await readOptional("explanation") : null;
  return { result, status, latest, explanation };
}

async function refreshPage() {
  const number = ++refreshNumber;
  if (!credentials) return;
  try {
    const { result, status, latest, explanation } = await loadState();
    if (number !== refreshNumber) return;
    saved = latest;
    showError("");
    findElement("main").classList.remove("stale");
    findElement("main").hidden = false;
    // Rendering only on a change keeps the user's text selection.
    const state = JSON.stringify([result, { ...status, counters: null }, saved.entityTag, explanation]);
    if (state !== renderedState) {
      renderedState = state;
      renderSummary(status, result);
      renderExplanation(result, explanation);
      renderRequests(status, saved.body);
      renderCells(saved.body, result);
      renderUnbound(status, saved.body);
      renderRetuning(status);
      renderNeighbours(status);
    }
  } catch (error) {
    if (number !== refreshNumber) return;
    if (error.status === 401) {
      setCredentials(null);
      showError("The agent refused this operator and token.");
    } else {
      findElement("main").classList.add("stale");
      showError(`The agent does not answer, so this page may be out of date: ${error.message}`);
    }
  }
  setTimeout(() => number === refreshNumber && refreshPage(), REFRESH_INTERVAL_MS);
}

function setCredentials(value) {
  [credentials, saved, renderedState] = [value, null, ""];
  sessionStorage.setItem("credentials", JSON.stringify(value));
  findElement("#operator").textContent = value?.operator ?? "";
  findElement("#sign-in").hidden = Boolean(value);
  findElement("#sign-out").hidden = !value;
  findElement("main").hidden = true;
  for (const section of document.querySelectorAll("section")) section.replaceChildren();
  showError("");
  refreshPage();
}

// The URL fragment is never sent to a server. It is removed from the address bar at once.
function loadCredentials() {
  const { operator, token } = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  history.replaceState(null, "", location.pathname);
  setCredentials(operator && token ? { operator, token } : JSON.parse(sessionStorage.getItem("credentials")));
}

findElement("#sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const { operator, token } = event.target.elements;
  setCredentials({ operator: operator.value.trim(), token: token.value.trim() });
  event.target.reset();
});
findElement("#sign-out").addEventListener("click", () => setCredentials(null));
window.addEventListener("hashchange", loadCredentials);
loadCredentials();
