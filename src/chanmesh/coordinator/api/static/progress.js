// The saved revisions that are not in force, and the attempts that work on them.

import { createButton, createElement, createNote, createShape, createText, renderSection } from "./common/dom.js";
import {
  compareNames,
  formatDuration,
  formatNames,
  formatNumber,
  formatWaitingFor,
} from "./common/format.js";
import { createTable, requestRender } from "./common/table.js";

function createState({ state, is_partly_in_force: isPartlyInForce, declarers }) {
  const cause = `: no room for the constraints that it accepted from ${formatWaitingFor(declarers)}`;
  const details = `${isPartlyInForce ? ", partly in force" : ""}${declarers.length ? cause : ""}`;
  return createElement("span", `${state} phrase`, createText(state, "value"), details);
}

export function renderChanges({ changes }) {
  const sorted = changes.toSorted((a, b) => b.age_s - a.age_s || compareNames(a.operator, b.operator));
  renderSection("changes", "Changes that are not in force", [
    createTable(sorted, {
      header: ["Operator", "Revision", "State", "Age", "Waiting for"],
      getKey: ({ operator }) => operator,
      getNames: (change) => [change.operator, change.state, ...change.waiting_for, ...change.declarers],
      buildRow: (change) => [
        change.operator,
        createText(change.revision, "value"),
        createState(change),
        createText(formatDuration(change.age_s), "value"),
        formatWaitingFor(change.waiting_for),
      ],
      emptyText: "Every saved revision that the coordinator knows of is in force.",
    }),
  ]);
}

const describeOwners = ({ initiators }) => formatNames(initiators) || "the whole cooperative";

function cancelAttempt(session, attempt) {
  if (!confirm(`Cancel the ${attempt.kind} attempt of ${describeOwners(attempt)}? Saved changes stay saved.`))
    return;
  session.runWrite(`Cancelling attempt ${attempt.id}`, async (client) => {
    await client.sendRequest("DELETE", `attempts/${encodeURIComponent(attempt.id)}`);
    return "done";
  });
}

const TREND_WIDTH = 120;
const TREND_HEIGHT = 26;

function drawTrend(counts) {
  const peak = Math.max(...counts, 1);
  const points = counts.map((count, index) => [
    (index / (counts.length - 1)) * TREND_WIDTH,
    1 + (1 - count / peak) * (TREND_HEIGHT - 2),
  ]);
  const title = createShape("title", {}, `Operators in conflict, oldest first: ${counts.join(", ")}`);
  return createShape("svg", { class: "trend" }, title, createShape("path", { d: `M${points.join("L")}` }));
}

function createConflicts({ conflict_count: count }, trend) {
  if (!trend) return createText(formatNumber(count), "value");
  const counts = [...trend.conflict_counts, count];
  return createElement(
    "div",
    "",
    createText(`${formatNumber(count)}, peak ${formatNumber(trend.peak_count)}`, "value"),
    counts.length > 1 && drawTrend(counts),
    trend.stalled_s > 0 && createText(`stalled for ${formatDuration(trend.stalled_s)}`, "warning value"),
  );
}

// The participants that each session has asked for: { id, names, error }.
const listings = new WeakMap();

async function listParticipants(session, id) {
  const listing = { id };
  try {
    listing.names = await session.client.readResource(`attempts/${encodeURIComponent(id)}/participants`);
  } catch (error) {
    listing.error = error.message;
  }
  listings.set(session, listing);
  requestRender();
}

function renderParticipants(attempts, session) {
  const { id, names, error } = listings.get(session) ?? {};
  const options = { header: ["Participant"], getKey: (name) => [name], buildRow: (name) => [name], emptyText: "None." };
  renderSection(
    "participants",
    `Participants of attempt ${id}`,
    attempts.some((attempt) => attempt.id === id) && [
      error ? createNote(`No answer: ${error}.`, "failure") : createTable(names.toSorted(compareNames), options),
    ],
  );
}

function createParticipants(attempt, session) {
  const counts = `${formatNumber(attempt.searching_count)} searching, ${formatNumber(attempt.voter_count)} voted`;
  const names = formatNames(attempt.participants, attempt.participant_count);
  const button = attempt.participant_count > 1 && createButton("List all", () => listParticipants(session, attempt.id));
  return createElement("span", "", names, createElement("small", "", counts), button);
}

export function renderAttempts({ attempts, trends }, session) {
  const sorted = attempts.toSorted((a, b) => b.age_s - a.age_s);
  renderParticipants(attempts, session);
  renderSection("attempts", "Open attempts", [
    createTable(sorted, {
      header: ["Initiators", "Kind", "Age", "Participants", "In conflict", "Lacks the votes of", ""],
      getKey: ({ id }) => id,
      getNames: (attempt) => [
        attempt.id,
        ...attempt.initiators,
        ...attempt.participants,
        ...attempt.waiting_for,
      ],
      buildRow: (attempt) => [
        describeOwners(attempt),
        createText(attempt.kind, "value"),
        createText(formatDuration(attempt.age_s), "value"),
        createParticipants(attempt, session),
        createConflicts(attempt, trends[attempt.id]),
        formatNames(attempt.waiting_for, attempt.waiting_count),
        createButton("Cancel", () => cancelAttempt(session, attempt)),
      ],
      emptyText: "None.",
    }),
  ]);
}
