// Tries a change before it is saved: first locally and, on request, with the neighbours.

import { createChannel } from "./cells.js";
import { buildPatchChange, saveChange } from "./changes.js";
import {
  createButton,
  createElement,
  createNote,
  findElement,
  renderContent,
  updateLayout,
} from "./common/dom.js";
import { compareNames, formatCount, formatNames } from "./common/format.js";
import { createTable, requestRender } from "./common/table.js";
import { describeRelation, getEntry } from "./entries.js";
import { createExplanation } from "./explanation.js";
import { LARGE_REQUEST } from "./state.js";

const SEARCH_TIMEOUT_S = 30;
const MAX_ANSWER_AGE_MS = 120000;

// The latest what-if of each session: { basis, change, answer, answeredAt, error }, each absent until it is known.
const whatIfs = new WeakMap();
// For each session, the shown state that an answer depends on: { revision, key }.
const bases = new WeakMap();

function setWhatIf(session, whatIf) {
  whatIfs.set(session, whatIf);
  requestRender();
}

// `change` is a change as in changes.js, or a promise of one.
export async function tryChange(session, change, isLocal = true, isDisclosing = false) {
  const whatIf = { isLocal, basis: bases.get(session) };
  setWhatIf(session, whatIf);
  try {
    const { resource, body } = (whatIf.change = await change);
    const request = {
      body: `{"${resource === "consent" ? "consent" : "patch"}": ${body}}`,
      ...LARGE_REQUEST,
    };
    const query = `local=${isLocal}&disclose=${isDisclosing}&timeout=${SEARCH_TIMEOUT_S}`;
    whatIf.answer = (await session.client.sendRequest("POST", `what-if?${query}`, request)).body;
    whatIf.answeredAt = Date.now();
    setTimeout(requestRender, MAX_ANSWER_AGE_MS);
  } catch (error) {
    whatIf.error = error.message;
  }
  requestRender();
  updateLayout(() => findElement("#what-if-answer").scrollIntoView({ block: "nearest" }));
}

// The form may change the terms of a saved constraint, but not reuse its name for other cells.
function describeConstraint(name, cells, { saved, plan }) {
  const existing = getEntry(saved.body.constraints, name);
  if (!existing) return `the constraint ${name}`;
  if (existing.cells.some((cell, index) => cell !== cells[index])) {
    const between = existing.cells.join(" and ");
    throw new Error(`the constraint ${name} already exists, between ${between}; choose another name`);
  }
  return `the constraint ${name} (replacing ${describeRelation(existing, plan)})`;
}

// The agent converts the texts of channels and distances.
async function readForm(form, state) {
  const fields = [...new FormData(form)].map(([name, value]) => [name, value.trim()]);
  const { cell, channels, window, neighbour, requirement, distance, constraint, patch } =
    Object.fromEntries(fields);
  const cellFields = {
    ...(channels && { channels }),
    ...(window && { window: window.toLowerCase() === "none" ? null : window }),
  };
  const hasCellFields = channels || window;
  const hasConstraint = neighbour || distance || constraint;
  if (patch ? cell || hasCellFields || hasConstraint : !cell || !(hasCellFields || hasConstraint))
    throw new Error("expected either a cell with its channels or a constraint, or a patch");
  if (hasConstraint && !(neighbour && distance && constraint))
    throw new Error("a constraint needs the neighbour's cell, a distance and a name");
  // The patch is sent as typed, so that the agent refuses a duplicate key.
  if (patch) return buildPatchChange("The patch", patch);
  const terms = { type: requirement ? "offset" : "separation", direction: requirement || null, tuples: null };
  const sections = {
    cells: hasCellFields ? { [cell]: cellFields } : {},
    constraints: hasConstraint ? { [constraint]: { ...terms, cells: [cell, neighbour], distance } } : {},
  };
  const parts = [
    channels && `the channels ${channels}`,
    window && `the window ${window}`,
    hasConstraint && describeConstraint(constraint, [cell, neighbour], state),
  ];
  return buildPatchChange(
    `Cell ${cell} with ${parts.filter(Boolean).join(" and ")}`,
    JSON.stringify(sections),
  );
}

function createVerdict({ change, answer }) {
  const released = formatNames(answer.released_neighbours ?? []);
  const suffix = released
    ? ` at first. Saving it can release a refuted or blocked change that involves ${released}, which may then retune your cells.`
    : ".";
  const retuned = Object.keys(answer.retuned ?? {});
  const bound = retuned.some((name) => getEntry(answer.declarers, name)) ? "Up to " : "";
  const moves = `${bound}${retuned.length || "None"} of your cells would be retuned${suffix}`;
  const neighbours = formatCount(answer.retuned_neighbour_count ?? 0, "neighbour");
  const [text, className] = {
    fits: [`fits as things are. ${moves}`, "success"],
    fits_alone: [
      `fits by itself; the neighbours' channels and consent are known after the first save. ${moves}`,
      "success",
    ],
    retunes_neighbours: [`fits, but retunes ${neighbours}. ${moves}`, "warning"],
    unchecked: [
      `was not checked against ${formatNames(answer.unbound ?? [])}. ` +
        "A constraint can be checked only once the neighbour consents, and a new cell stays off until then. " +
        `The rest has a solution${answer.retuned_neighbour_count ? ` that retunes ${neighbours}` : ""}. ` +
        moves,
      "warning",
    ],
    unsatisfiable: ["is unsatisfiable.", "failure"],
    undecided: [`is undecided: ${answer.reason}.`, "warning"],
  }[answer.status];
  const held = answer.held ? ` Left out, because it stays held: ${formatNames(answer.held)}.` : "";
  return createNote(`${change.description} ${text}${held}`, className);
}

function createMoves({ assignment = {}, retuned }, { saved, plan }) {
  const names = Object.keys(assignment).filter(
    (name) => getEntry(retuned, name) || !getEntry(saved.body.cells, name),
  );
  if (!names.length) return null;
  return createTable(names.sort(compareNames), {
    header: ["Cell", "From", "To"],
    getKey: (name) => [name],
    getNames: null,
    buildRow: (name) => [
      name,
      createChannel(getEntry(retuned, name)?.[0], plan),
      createChannel(assignment[name], plan),
    ],
  });
}

// `getLists(value)` returns the names in each column after the first.
function createNameTable(note, header, entries, getLists) {
  const buildRow = ([name, value]) => [name, ...getLists(value).map((names) => formatNames(names) || "–")];
  const rows = Object.entries(entries ?? {}).sort(([a], [b]) => compareNames(a, b));
  const options = { header, getKey: ([name]) => name, getNames: null, buildRow };
  return rows.length ? [createNote(note), createTable(rows, options)] : [];
}

function createAnswer(whatIf, state, session) {
  const { change, answer, error, isLocal } = whatIf;
  if (error) return [createNote(`The change was not tried: ${error}.`, "failure")];
  if (!answer) return [createNote(isLocal ? "Checking…" : "Asking the neighbours…")];
  if (whatIf.basis.key !== bases.get(session).key || Date.now() - whatIf.answeredAt >= MAX_ANSWER_AGE_MS) {
    return [createNote(`${change.description}: the answer is out of date. Try the change again.`, "warning")];
  }
  const declarers = formatCount(new Set(Object.values(answer.declarers ?? {}).flat()).size, "neighbour");
  const discardAnswer = () => setWhatIf(session, null);
  const saveTriedChange = () => {
    if (answer.assignment || confirm(`This change is ${answer.status}. Save it?`)) {
      saveChange(session, { ...change, revision: whatIf.basis.revision }, discardAnswer);
    }
  };
  const askNeighbours = () => {
    const warnings = (answer.disclosures ?? []).map((text) => `Asking shows ${text}.`);
    if (!warnings.length || confirm(`${warnings.join("\n")}\n\nAsk the neighbours?`)) {
      tryChange(session, change, false, warnings.length > 0);
    }
  };
  return [
    createVerdict(whatIf),
    ...(answer.explanation
      ? createExplanation(answer.explanation, state.plan)
      : [createMoves(answer, state)]),
    ...createNameTable(
      `Conflicts with ${declarers}. A neighbour moves first if it can, and your cell then stays:`,
      ["Your cell", "Conflicts with"],
      answer.declarers,
      (names) => [names],
    ),
    ...createNameTable(
      "Saving it asks this of the neighbours:",
      ["Neighbour", "Consent to", "Sees the channel of"],
      answer.requests,
      ({ constraints, cells }) => [constraints, cells],
    ),
    answer.unbound &&
      answer.status !== "unchecked" &&
      createNote(`Left out until a neighbour consents: ${formatNames(answer.unbound)}.`, "warning"),
    ...(answer.consent_changes ?? []).map(({ message }) => createNote(`This change ${message}.`, "warning")),
    createNote("Nothing is saved yet."),
    createElement(
      "div",
      "buttons",
      isLocal && answer.status === "undecided" && createButton("Ask the neighbours", askNeighbours),
      createButton("Save", saveTriedChange),
      createButton("Discard", discardAnswer),
    ),
  ];
}

export function renderWhatIf(state, session) {
  const { saved, status } = state;
  const inForce = [status.solved_revision, status.held, status.retuned_epoch];
  const key = JSON.stringify([saved.revision, inForce, state.plan]);
  bases.set(session, { revision: saved.revision, key });
  const form = findElement("#what-if form");
  form.onsubmit = (event) => {
    event.preventDefault();
    tryChange(session, readForm(form, state));
  };
  form.oninput = () => whatIfs.get(session) && setWhatIf(session, null);
  const whatIf = !state.isStale && whatIfs.get(session);
  renderContent("what-if-answer", ...(whatIf ? createAnswer(whatIf, state, session) : []));
}
