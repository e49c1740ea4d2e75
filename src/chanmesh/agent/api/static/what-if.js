// Tries a change before it is saved: first locally and, on request, with the neighbours.

import { createChannel } from "./cells.js";
import { addConstraintFields, readForm } from "./change-form.js";
import { saveChange } from "./changes.js";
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
import { getEntry } from "./entries.js";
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

export const discardWhatIf = (session) => setWhatIf(session, null);

const getElementId = (whatIf) => whatIf.change?.elementId ?? "what-if-answer";

// `change` is a change as in changes.js, or a promise of one. Its optional `elementId` names the element of the
// answer, and `createPreview(state)` returns the elements above that answer.
export async function tryChange(session, change, isLocal = true, isDisclosing = false) {
  const whatIf = { isLocal, basis: bases.get(session) };
  setWhatIf(session, whatIf);
  try {
    const { method, resource, body } = (whatIf.change = await change);
    const field = method === "PUT" ? "document" : "patch";
    const request = {
      body: `{"${resource === "consent" ? "consent" : field}": ${body}}`,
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
  updateLayout(() => findElement(`#${getElementId(whatIf)}`).scrollIntoView({ block: "nearest" }));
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
  const conflicts = answer.conflicts ? ` Violated on the air until the cut-over: ${formatNames(answer.conflicts)}.` : "";
  return createNote(`${change.description} ${text}${held}${conflicts}`, conflicts ? "warning" : className);
}

// An answer that is unsatisfiable may owe that to an earlier save, which it includes.
function createEarlierSaveNote(answer, { result }) {
  if (answer.status !== "unsatisfiable" || !(result?.status === "unsatisfiable" || result?.held)) return null;
  const held = result.held ? ` (${formatNames(Object.keys(result.held))})` : "";
  const text = `This includes your earlier save${held}, which is unsatisfiable by itself. Correct or withdraw that first.`;
  return createNote(text, "warning");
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
      saveChange(session, { ...change, revision: change.revision ?? whatIf.basis.revision }, discardAnswer);
    }
  };
  const askNeighbours = () => {
    const warnings = (answer.disclosures ?? []).map((text) => `Asking shows ${text}.`);
    if (!warnings.length || confirm(`${warnings.join("\n")}\n\nAsk the neighbours?`)) {
      tryChange(session, change, false, warnings.length > 0);
    }
  };
  return [
    ...(change.createPreview?.(state) ?? []),
    createVerdict(whatIf),
    createEarlierSaveNote(answer, state),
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
  findElement("#add-constraint").onclick = addConstraintFields;
  form.oninput = () => whatIfs.get(session) && setWhatIf(session, null);
  const whatIf = !state.isStale && whatIfs.get(session);
  for (const id of ["what-if-answer", "upload-answer"]) {
    renderContent(id, ...(whatIf && getElementId(whatIf) === id ? createAnswer(whatIf, state, session) : []));
  }
}
