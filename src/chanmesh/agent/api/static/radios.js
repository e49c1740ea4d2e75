// What is on the air: each cell's state, and the buttons with which a person confirms a retuning.

import { createChannel } from "./cells.js";
import { createButton, createElement, createNote, createText, renderSection } from "./common/dom.js";
import { compareNames, formatChannel, formatCount, formatNames, formatTime } from "./common/format.js";
import { CELL_STATES, CLEARANCE_MODES } from "./common/glossary.js";
import { showNotice } from "./common/notices.js";
import { createTable, selectShownItems } from "./common/table.js";

const MAX_ROW_COUNT = 100;
const STATE_CLASSES = { on_air: "success", failed: "failure", unknown: "failure" };
const BLOCKER_TEXTS = {
  channel: ({ operator, cell }) => `${operator}/${cell}`,
  no_report: ({ operator }) => `a report from ${operator}`,
  no_link: ({ operator }) => `the link with ${operator} to come into force`,
  consent: ({ operator, constraint }) => `consent of ${operator} to ${constraint}`,
  no_room: ({ operator, constraint }) => `room for ${constraint}, to which ${operator} has consented`,
  removal: () => "its removal to come into force",
  saved_entry: ({ constraint }) => `${constraint} to come into force`,
  saved_cell: () => "the verdict on its saved channels",
  no_coordinator: ({ operator }) => `an answer of a coordinator or of ${operator}`,
  held_removal: ({ cell }) => `the removal of ${cell} to come into force`,
  own_cell: ({ cell }) => `your cell ${cell}`,
  band_plan: () => "a target inside the band plan",
  observation: () => "the cooperative's cut-over or a corrected `current`",
};

const formatPosition = (channel, plan) => (channel === null ? "off" : formatChannel(channel, plan));
const isDue = (cell) => cell.may_transmit && cell.state !== "on_air";
const isWithheld = (cell) => cell.target !== null && !cell.may_transmit;
const listNames = (radios, predicate) =>
  Object.keys(radios.cells).filter((name) => predicate(radios.cells[name], name));

// Return a sentence for each group of cells that must not simply be put on their targets.
export function listRadioWarnings(radios) {
  const isWithdrawn = (_, name) => radios.outside_band_plan.includes(name);
  const groups = [
    [(cell) => cell.state === "unknown", "The agent does not know what these cells transmit"],
    [(cell) => cell.must_stop, "Switch these cells off now"],
    [(cell) => cell.state === "failed", "The retuning of these cells failed"],
    [isWithdrawn, "The band plan has withdrawn the targets of"],
    [(cell, name) => isWithheld(cell) && !isWithdrawn(cell, name), "Do not use the targets of these cells yet"],
    [(cell) => isDue(cell) && radios.watcher !== "confirming", "Tune these cells now, and confirm them"],
  ];
  return groups
    .map(([predicate, text]) => [radios ? listNames(radios, predicate) : [], text])
    .filter(([names]) => names.length)
    .map(([names, text]) => `${text}: ${formatNames(names)}.`);
}

const postBody = (client, resource, body) =>
  client.sendRequest("POST", resource, { body: JSON.stringify(body) });

// The same rule as that of `chanmesh confirm`. An unknown cell has no clearance to compare with.
const isCleared = (cell, channel) =>
  [null, cell.on_air, ...cell.cleared].includes(channel) ||
  cell.state === "unknown" ||
  (channel === cell.target && cell.may_transmit);

// Resolve to the message of `runWrite`. A confirmation states a fact, so an uncleared channel is recorded too.
async function sendConfirmation(client, description, channels, plan) {
  const cells = new Map(Object.entries((await client.readResource("cells")).cells));
  await postBody(client, "confirm", { channels });
  const uncleared = Object.entries(channels)
    .filter(([name, channel]) => cells.has(name) && !isCleared(cells.get(name), channel))
    .map(([name, channel]) => `${name} on ${formatChannel(channel, plan)}`);
  if (!uncleared.length) return "recorded";
  const warning = `Warning: not cleared, so another cell may be disturbed: ${formatNames(uncleared)}.`;
  showNotice(`${description}: recorded. ${warning}`, true);
  return null;
}

// The request names the channels that the page shows, so it cannot confirm a later target.
function confirmChannels(session, description, channels, plan) {
  session.runWrite(description, (client) => sendConfirmation(client, description, channels, plan));
}

function confirmOtherChannel(session, name, plan) {
  const text = prompt(`Which channel or frequency does ${name} transmit on now? Enter "off" for none.`)?.trim();
  if (!text) return;
  if (text.toLowerCase() === "off") return confirmChannels(session, `Confirming ${name} off`, { [name]: null }, plan);
  const description = `Confirming ${name} on ${text}`;
  session.runWrite(description, async (client) => {
    const { channels } = (await postBody(client, "channels", { text, allows_withdrawn: true })).body;
    if (channels.length !== 1) throw Object.assign(new Error("expected one channel"), { isRefusal: true });
    return sendConfirmation(client, description, { [name]: channels[0] }, plan);
  });
}

function forceClearance(session, name, cell) {
  const warning = `${name} waits for ${describeWait(cell)}, so it may start into a conflict. Clear it anyway?`;
  if (!confirm(warning)) return;
  session.runWrite(`Clearing ${name} by force`, async (client) => {
    await postBody(client, "clear", { cell: name, force: true, target: cell.target });
    return "done";
  });
}

function describeWait(cell) {
  const blockers = new Set(cell.waiting_for.map((blocker) => BLOCKER_TEXTS[blocker.cause](blocker)));
  const opening = cell.state === "scheduled" && `its window at ${formatTime(cell.opens_at)}`;
  return [opening, formatNames(blockers)].filter(Boolean).join(", ");
}

function createOnAir(cell, plan) {
  if (cell.state === "unknown") return createText("unknown", "value");
  // A failed run may have moved the radio.
  const channels = new Set([cell.on_air, ...(cell.state === "failed" ? cell.claims : [])]);
  const values = [...channels].map((channel) => createText(formatPosition(channel, plan), "value"));
  return createElement("span", "", ...values.flatMap((value) => [" or ", value]).slice(1));
}

function createState(cell) {
  const wait = describeWait(cell);
  return createElement(
    "span",
    "phrase",
    createText(cell.state, `value ${STATE_CLASSES[cell.state] ?? "warning"}`),
    cell.state !== "on_air" && createElement("small", "", wait ? `waits for ${wait}` : CELL_STATES[cell.state]),
    cell.since !== null && createElement("small", "", `since ${formatTime(cell.since)}`),
  );
}

function createPermission(cell, plan) {
  if (cell.must_stop) return createText("no: switch it off", "failure");
  if (cell.may_transmit) return createText("yes", "success value");
  if (cell.state === "unknown") return createText("only where it is", "warning");
  return createText(cell.on_air === null ? "no" : `only on ${formatChannel(cell.on_air, plan)}`, "warning");
}

function createActions(name, cell, { radios, plan, status }, session) {
  if (status.is_frozen) return "";
  // The command of a confirming `watch` is retuning this cell, and its outcome is not known yet.
  if (cell.state === "retune_due" && radios.watcher === "confirming") return "";
  const otherChannel = createButton("Other channel", () => confirmOtherChannel(session, name, plan));
  if (cell.state === "on_air") return createElement("div", "buttons wrapping", otherChannel);
  const createConfirmation = (channel) => {
    const position = formatPosition(channel, plan);
    const handleClick = () => confirmChannels(session, `Confirming ${name} ${position}`, { [name]: channel }, plan);
    return createButton(`Confirm ${position}`, handleClick);
  };
  const isUnknown = cell.state === "unknown";
  return createElement(
    "div",
    "buttons wrapping",
    (isDue(cell) || (isUnknown && cell.target !== null)) && createConfirmation(cell.target),
    (cell.must_stop || isUnknown || (!isDue(cell) && cell.claims.length > 0 && cell.on_air !== null)) &&
      createConfirmation(null),
    otherChannel,
    !cell.must_stop &&
      describeWait(cell) !== "" &&
      cell.waiting_for.every(({ cause }) => cause !== "band_plan") &&
      createButton("Clear by force", () => forceClearance(session, name, cell)),
  );
}

// `shown` has the entries of the table's rows. No other cell is confirmed.
function createFooter({ radios, plan }, shown, session) {
  const due = shown.filter(([, cell]) => isDue(cell) && radios.watcher !== "confirming").map(([name]) => name);
  const confirmDue = () => {
    const channels = Object.fromEntries(due.map((name) => [name, radios.cells[name].target]));
    if (confirm(`Are these cells on the targets that the table shows: ${formatNames(due)}?`)) {
      confirmChannels(session, `Confirming ${formatCount(due.length, "cell")}`, channels, plan);
    }
  };
  const requestInstructions = () =>
    session.runWrite("Getting instructions", async (client) => {
      const { run } = (await postBody(client, "instructions", {})).body;
      return `${formatCount(Object.keys(run?.changes ?? {}).length, "cell")} cleared`;
    });
  const isStalled =
    radios.mode !== "manual" &&
    !radios.watcher &&
    listNames(radios, ({ state }) => !["on_air", "unknown"].includes(state)).length > 0;
  const watcher = radios.watcher ? ` A ${radios.watcher} watch is connected.` : "";
  return [
    createNote(`The mode is ${radios.mode}: ${CLEARANCE_MODES[radios.mode]}.${watcher}`),
    isStalled && createNote("No watch is connected, so a cell is cleared only when you ask.", "warning"),
    createElement(
      "div",
      "buttons",
      due.length > 1 && createButton(`Confirm all ${due.length} cleared cells`, confirmDue),
      isStalled && createButton("Get instructions", requestInstructions),
    ),
  ];
}

export function renderRadios(state, session) {
  const { radios, plan } = state;
  const entries = Object.entries(radios?.cells ?? {}).sort(
    ([a, first], [b, second]) => (first.state === "on_air") - (second.state === "on_air") || compareNames(a, b),
  );
  const options = {
    header: ["Cell", "Target", "On the air", "State", "May transmit", ""],
    getKey: ([name, cell]) => [name, cell.target],
    getNames: ([name, cell]) => [name, ...cell.waiting_for.map(({ operator }) => operator)],
    buildRow: ([name, cell]) => [
      name,
      createElement("strong", "", createChannel(cell.target, plan)),
      createOnAir(cell, plan),
      createState(cell),
      createPermission(cell, plan),
      createActions(name, cell, state, session),
    ],
    maxRowCount: MAX_ROW_COUNT,
  };
  const shown = selectShownItems(entries, options);
  const content = entries.length > 0 && [createTable(entries, options), ...createFooter(state, shown, session)];
  renderSection("radios", "On the air", content);
}
