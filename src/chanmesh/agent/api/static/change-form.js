// Reads the form "Try a change" as a patch. The agent converts the texts of channels and distances.

import { buildPatchChange } from "./changes.js";
import { findElement } from "./common/dom.js";
import { formatCount, formatFrequency } from "./common/format.js";
import { describeRelation, formatChannels, getEntry } from "./entries.js";

const RELATION_TYPES = { "": "separation", "at-most": "max_separation" };

function readFields(parent) {
  const fields = [...parent.querySelectorAll("[name]")];
  return Object.fromEntries(fields.map(({ name, value }) => [name, value.trim()]));
}

export function addConstraintFields() {
  const row = findElement(".constraint-fields").cloneNode(true);
  for (const input of row.querySelectorAll("input")) input.value = "";
  findElement("#further-constraints").append(row);
  row.querySelector("input").focus();
}

// The form may change the terms of a saved constraint, but not reuse its name for other cells.
function describeConstraint({ constraint: name, neighbour, distance }, cell, { saved, plan }) {
  const existing = getEntry(saved.body.constraints, name);
  if (existing && (existing.cells[0] !== cell || existing.cells[1] !== neighbour)) {
    const between = existing.cells.join(" and ");
    throw new Error(`the constraint ${name} already exists, between ${between}; choose another name`);
  }
  const count = plan && Number(distance.normalize("NFKC"));
  const remarks = [
    count && `the distance is ${formatCount(count, "channel")}, or ${formatFrequency(Math.abs(count) * plan.unit_hz)}`,
    existing && `replacing ${describeRelation(existing, plan)}`,
  ].filter(Boolean);
  return `the constraint ${name}${remarks.length ? ` (${remarks.join("; ")})` : ""}`;
}

function buildConstraint({ neighbour, requirement, distance }, cell) {
  const type = RELATION_TYPES[requirement] ?? "offset";
  const direction = type === "offset" ? requirement : null;
  return { type, direction, tuples: null, ranges: null, cells: [cell, neighbour], distance };
}

function readConstraintRows(form) {
  const rows = [...form.querySelectorAll(".constraint-fields")].map(readFields);
  const filled = rows.filter(({ neighbour, distance, constraint }) => neighbour || distance || constraint);
  if (!filled.every(({ neighbour, distance, constraint }) => neighbour && distance && constraint))
    throw new Error("a constraint needs the neighbour's cell, a distance and a name");
  if (new Set(filled.map(({ constraint }) => constraint)).size < filled.length)
    throw new Error("two constraints have the same name");
  return filled;
}

export async function readForm(form, state) {
  const { cell, channels, window, patch } = readFields(form);
  const cellFields = {
    ...(channels && { channels }),
    ...(window && { window: window.toLowerCase() === "none" ? null : window }),
  };
  const rows = readConstraintRows(form);
  const hasFields = channels || window || rows.length > 0;
  if (patch ? cell || hasFields : !cell || !hasFields)
    throw new Error("expected either a cell with its channels or a constraint, or a patch");
  // The patch is sent as typed, so that the agent refuses a duplicate key.
  if (patch) return buildPatchChange("The patch", patch);
  const sections = {
    cells: channels || window ? { [cell]: cellFields } : {},
    constraints: Object.fromEntries(rows.map((row) => [row.constraint, buildConstraint(row, cell)])),
  };
  const existing = getEntry(state.saved.body.cells, cell);
  const replaced = existing ? ` (replacing its list ${formatChannels(existing.channels, state.plan)})` : "";
  const parts = [
    channels && `the channels ${channels}${replaced}`,
    window && `the window ${window}`,
    ...rows.map((row) => describeConstraint(row, cell, state)),
  ];
  return buildPatchChange(`Cell ${cell} with ${parts.filter(Boolean).join(" and ")}`, JSON.stringify(sections));
}
