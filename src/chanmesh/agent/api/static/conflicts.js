// The entries that the channels on the air violate in the observation mode.

import { createNote, renderSection } from "./common/dom.js";
import { formatChannel, formatNames } from "./common/format.js";
import { createTable } from "./common/table.js";
import { describeRelation } from "./entries.js";

const OBSERVATION_NOTE =
  "The cooperative is in the observation mode: constraints bind, but no cell is retuned or started before the cut-over.";

function describeAbsence(conflicts, result) {
  if (!conflicts) return "The agent has no channels in force, so it does not know the conflicts.";
  if (!result) return "The agent's last known epoch has no conflict. A later one may have some.";
  return "The channels on the air violate no binding constraint or rule.";
}

export function renderConflicts({ status, result, conflicts, plan }) {
  const options = {
    header: ["Conflict", "Neighbour", "On the air", "Requirement"],
    getKey: ({ name, neighbour }) => [name, neighbour],
    getNames: ({ name, channels }) => [name, ...Object.keys(channels)],
    buildRow: ({ name, neighbour, channels, terms }) => [
      name,
      neighbour ?? "–",
      formatNames(Object.entries(channels).map(([cell, channel]) => `${cell} on ${formatChannel(channel, plan)}`)),
      terms ? describeRelation(terms, plan) : "on its lock, or in its list",
    ],
    emptyText: describeAbsence(conflicts, result),
  };
  const content = [status.is_observing && createNote(OBSERVATION_NOTE), createTable(conflicts ?? [], options)];
  renderSection("conflicts", "Conflicts on the air", (status.is_observing || conflicts?.length > 0) && content);
}
