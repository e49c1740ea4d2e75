// Text for the entries of a document. With a band plan, channels and distances are frequencies.

import { formatChannel, formatCount, formatFrequency, formatNames } from "./common/format.js";

const MAX_LISTED_TUPLE_COUNT = 20;
const MIN_STEPPED_RANGE_LENGTH = 6;

// A cell may be called "constructor".
export const getEntry = (entries, name) =>
  entries && Object.hasOwn(entries, name) ? entries[name] : undefined;

// Return the text of the range that starts at `sorted[start]`, or of that channel alone, and its length.
function formatRange(sorted, start, plan) {
  const step = sorted[start + 1] - sorted[start];
  let length = 1;
  while (start + length < sorted.length && sorted[start + length] - sorted[start + length - 1] === step) length++;
  const first = formatChannel(sorted[start], plan);
  if (length < (step === 1 ? 3 : MIN_STEPPED_RANGE_LENGTH)) return [first, 1];
  const suffix = step === 1 ? "" : ` step ${plan ? formatFrequency(step * plan.unit_hz) : step}`;
  return [`${first}–${formatChannel(sorted[start + length - 1], plan)}${suffix}`, length];
}

export function formatChannels(channels, plan) {
  const [sorted, parts] = [channels.toSorted((a, b) => a - b), []];
  for (let start = 0; start < sorted.length; ) {
    const [text, length] = formatRange(sorted, start, plan);
    parts.push(text);
    start += length;
  }
  // Only the last frequency, and a step with the frequency before it, keep the unit.
  return parts.join(", ").replace(/(?<!step [\d.]+)\s\w?Hz(?!$| step)/g, "");
}

export const describeCell = (cell, plan) =>
  "locked" in cell
    ? `locked to ${formatChannel(cell.locked, plan)}`
    : `can use ${formatChannels(cell.channels, plan)}`;

export function describeCellFields(cell, plan) {
  const parts = [
    `can use ${formatChannels(cell.channels, plan)}`,
    "current" in cell && `current ${formatChannel(cell.current, plan)}`,
    "locked" in cell && describeCell(cell, plan),
    cell.preferred && `prefers ${formatChannels(cell.preferred, plan)}`,
    cell.retune_cost && `retune cost ${cell.retune_cost}`,
    cell.window && `retunes ${cell.window}`,
    cell.shared_with && `shared with ${formatNames(cell.shared_with)}`,
  ];
  return parts.filter(Boolean).join("; ");
}

function formatTuples(tuples, plan) {
  // An item is a channel, or the two ends of a range.
  const formatItem = (item) => [...new Set([item].flat())].map((end) => formatChannel(end, plan)).join("–");
  const formatTuple = (tuple) => `(${tuple.map(formatItem).join(", ")})`;
  const hiddenCount = tuples.length - MAX_LISTED_TUPLE_COUNT;
  const text = tuples.slice(0, MAX_LISTED_TUPLE_COUNT).map(formatTuple).join(" ") || "no tuples";
  return hiddenCount > 0 ? `${text} and ${formatCount(hiddenCount, "more tuple")}` : text;
}

export function describeRelation({ type, cells, ranges = [], ...parameters }, plan) {
  const parts = Object.entries(parameters).map(([name, value]) => {
    if (name === "tuples") return formatTuples([...ranges, ...value], plan);
    if (name === "receivers") return `receivers ${value.join(" ")}`;
    return `${name} ${name === "distance" && plan ? formatFrequency(value * plan.unit_hz) : value}`;
  });
  return [type, ...parts].join(", ");
}

// Return the own and the neighbours' constraints of `explanation`, each with the own and the neighbour's cell.
export function listConstraints(explanation) {
  return [
    ...Object.entries(explanation.constraints).map(([name, constraint]) => ({
      label: name,
      constraint,
      cell: constraint.cells[0],
      reference: constraint.cells[1],
    })),
    ...explanation.neighbour_constraints.map(({ operator, name, constraint }) => ({
      label: `${name} (of ${operator})`,
      constraint,
      cell: constraint.cells[1].split("/").at(-1),
      reference: `${operator}/${constraint.cells[0]}`,
    })),
  ];
}
