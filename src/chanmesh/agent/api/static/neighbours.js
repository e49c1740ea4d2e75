// The neighbours' presence, and how much each has been shown.

import { createElement, createNote, createText, renderSection } from "./common/dom.js";
import { compareNames, formatNames, formatNumber } from "./common/format.js";
import { createTable } from "./common/table.js";
import { getEntry } from "./entries.js";

export function renderNeighbours({ status, isStale }) {
  const { coordinator = "connected", unreachable } = status.connectivity ?? {};
  // Presence comes from the coordinator.
  const isKnown = !isStale && coordinator === "connected" && status.state !== "connecting";
  const neighbours = Object.entries(status.neighbours)
    .map(([name, presence]) => ({ name, presence: isKnown ? presence : "unknown" }))
    .sort((a, b) => (a.presence === "online") - (b.presence === "online") || compareNames(a.name, b.name));
  const counts = [...Map.groupBy(neighbours, ({ presence }) => presence)].map(
    ([presence, group]) => `${formatNumber(group.length)} ${presence}`,
  );
  const whatIfOwners = new Set(status.what_ifs.map(({ operator }) => operator));
  const buildRow = ({ name, presence }) => {
    const reason = getEntry(unreachable, name);
    const label = createElement(
      "span",
      "",
      name,
      reason && createElement("small", "", `Unreachable: ${reason}`),
    );
    return [label, createText(presence, `${presence} value`)];
  };
  renderSection("neighbours", "Neighbours", [
    counts.length > 0 && createNote(counts.join(", ")),
    whatIfOwners.size > 0 && createNote(`Recent what-ifs came from ${formatNames(whatIfOwners)}.`),
    createTable(neighbours, {
      header: ["Operator", "Presence"],
      getKey: ({ name }) => [name],
      buildRow,
      emptyText: "No neighbours.",
    }),
  ]);
}

export function renderDisclosure({ listings: { disclosure } }) {
  const rows = Object.entries(disclosure ?? {})
    .flatMap(([cell, { channel_count: total, shown, is_lower_bound: isLowerBound }]) =>
      Object.entries(isLowerBound && !Object.keys(shown).length ? { "(unknown)": 0 } : shown).map(
        ([neighbour, count]) => ({ cell, neighbour, count, total, isLowerBound }),
      ),
    )
    .sort((a, b) => b.count / b.total - a.count / a.total || compareNames(a.neighbour, b.neighbour));
  renderSection("disclosure", "What neighbours have been shown", [
    createTable(rows, {
      header: ["Neighbour", "Your cell", "Channels shown"],
      getKey: ({ neighbour, cell }) => [neighbour, cell],
      buildRow: ({ neighbour, cell, count, total, isLowerBound }) => [
        neighbour,
        cell,
        createText(`${isLowerBound ? "at least " : ""}${count} of ${total}`, "value"),
      ],
      emptyText: disclosure ? "No channel has been shown." : "The agent cannot report this now.",
    }),
  ]);
}
