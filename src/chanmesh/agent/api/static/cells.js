// The channels in force, and the history of retunings.

import { createElement, createNote, createText, renderSection } from "./common/dom.js";
import { compareNames, formatChannel, formatNames, formatTime } from "./common/format.js";
import { NEIGHBOUR_ACTIONS, RETUNING_CAUSES } from "./common/glossary.js";
import { createTable } from "./common/table.js";
import { describeCell, formatChannels, getEntry } from "./entries.js";

const MAX_CELL_ROW_COUNT = 100;

const getChannelsInForce = ({ result, status }) =>
  (result ? (result.assignment ?? result.in_force?.assignment) : status.last_known?.assignment) ?? {};

// A cell that the saved revision removes keeps its channel until that revision is in force.
const listCellNames = (state) => Object.keys({ ...getChannelsInForce(state), ...state.saved.body.cells });

export const createChannel = (channel, plan) =>
  createText(channel == null ? "–" : formatChannel(channel, plan), "value");

// Return the operators that see each cell's channel.
function findAudiences({ cells, constraints = {}, accepted = {} }) {
  const audiences = new Map(Object.entries(cells).map(([name, cell]) => [name, new Set(cell.shared_with)]));
  for (const constraint of [...Object.values(constraints), ...Object.values(accepted)]) {
    audiences.get(constraint.cells[0]).add(constraint.cells[1].split("/")[0]);
  }
  return audiences;
}

export function renderCells(state) {
  const { saved, result, radios, plan } = state;
  const audiences = findAudiences(saved.body);
  const buildRow = (name) => {
    const [cell, channel] = [getEntry(saved.body.cells, name), getEntry(getChannelsInForce(state), name)];
    const number = plan && channel !== undefined && createElement("small", "value", `channel ${channel}`);
    const value = createElement("strong", "", createChannel(channel, plan), number);
    if (!cell) return [name, value, createText("removed in the saved revision", "muted"), ""];
    const lock = "locked" in cell && createElement("small", "", describeCell(cell, plan));
    const zone = cell.window?.includes(" ") ? "" : ` in the agent's zone, ${radios?.time_zone ?? "unknown"}`;
    const window = "window" in cell && createElement("small", "", `retunes ${cell.window}${zone}`);
    const audience = formatNames(audiences.get(name)) || createText("private", "muted");
    return [
      name,
      value,
      createElement("span", "phrase", formatChannels(cell.channels, plan), lock, window),
      audience,
    ];
  };
  renderSection("cells", "Cells and channels", [
    createTable(listCellNames(state).sort(compareNames), {
      header: ["Cell", result ? "Target" : "Last known", "Can use", "Shared with"],
      getKey: (name) => name,
      getNames: (name) => [name, ...(audiences.get(name) ?? [])],
      buildRow,
      emptyText: "No cells yet. Load them from a spreadsheet below.",
      maxRowCount: MAX_CELL_ROW_COUNT,
    }),
  ]);
}

function describeCause({ cause, causes, rules, neighbours }) {
  const entries = `${RETUNING_CAUSES[cause]} ${formatNames([...causes, ...rules])}`;
  const namesByAction = Map.groupBy(Object.keys(neighbours).sort(compareNames), (name) => neighbours[name]);
  const actions = Object.entries(NEIGHBOUR_ACTIONS)
    .filter(([action]) => namesByAction.has(action))
    .map(([action, text]) => `${text} ${formatNames(namesByAction.get(action))}`);
  return actions.length ? `${actions.join("; ")} (${entries})` : entries;
}

export function renderRetunings(state) {
  const firstEpoch = state.status.first_epoch;
  const planEpoch = state.status.replay_bounds.replaced_plan_epoch;
  const cellNames = new Set(listCellNames(state));
  const retunings = (state.listings.retunings ?? [])
    .filter(({ cell }) => cellNames.has(cell))
    .sort((a, b) => b.epoch - a.epoch || compareNames(a.cell, b.cell));
  renderSection("retunings", "Retunings", [
    createTable(retunings, {
      header: ["Cell", "From", "To", "Epoch", "Time", "Caused by"],
      getKey: ({ epoch, cell }) => [epoch, cell],
      getNames: ({ cell, causes, rules, neighbours }) => [cell, ...causes, ...rules, ...Object.keys(neighbours)],
      buildRow: (retuning) => [
        retuning.cell,
        createChannel(retuning.previous_channel, retuning.epoch > planEpoch ? state.plan : null),
        createChannel(retuning.channel, retuning.epoch > planEpoch ? state.plan : null),
        createText(retuning.epoch, "value"),
        createText(formatTime(retuning.time), "phrase"),
        describeCause(retuning),
      ],
      emptyText: "No cell has been retuned.",
    }),
    firstEpoch !== null && createNote(`History starts at epoch ${firstEpoch}.`),
    ...state.status.history_gaps.map(([first, last]) =>
      createNote(`The history lacks any retunings of the epochs ${first} to ${last}.`, "warning"),
    ),
  ]);
}
